"""The frames of pandas and Polars give the same Arrow data."""

import sys
from types import ModuleType
from uuid import UUID

import pandas as pd
import polars as pl
import pytest

from scatterfit.config.data import DataConfig
from scatterfit.data.formats.frames.conversion import read_frame

CONFIG = DataConfig(train=(), label="click", categorical=("user", "site"))


def read_columns(frame):
    return read_frame(frame, "rows", CONFIG, has_label=False).read_all().to_pydict()


def test_object_column_of_polars_has_its_values_and_not_their_addresses():
    columns = {"user": [UUID(int=7), None, UUID(int=7), UUID(int=9)], "site": list("abcd")}
    frame = pl.DataFrame(columns)
    assert frame.schema["user"] == pl.Object
    assert read_columns(frame) == read_columns(pd.DataFrame(columns))


@pytest.mark.parametrize("library", ["pandas", "polars"])
def test_rows_are_read_while_another_thread_imports_a_frame_library(monkeypatch, library):
    columns = {"user": ["a"], "site": ["b"]}
    expected = read_columns(columns)
    monkeypatch.setitem(sys.modules, library, ModuleType(library))
    assert read_columns(columns) == expected
