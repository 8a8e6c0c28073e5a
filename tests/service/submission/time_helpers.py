"""Reads the files and the rows that a job selects."""

import asyncio
from fractions import Fraction

import pyarrow.parquet as pq
import pytest

import scatterfit
from scatterfit.data.batches import collect_batches
from scatterfit.data.reader import RowReader
from scatterfit.data.sources.local import LocalStorage
from scatterfit.errors import InvalidInputError
from scatterfit.service.submission.inputs import inspect_inputs, select_inputs


def select_files(train, **keys):
    return asyncio.run(select_inputs(scatterfit.load_job({"data": {"train": train, **keys}}), None))


def inspect_job(train, **keys):
    job = scatterfit.load_job({"data": {"train": train, **keys}, "training": {"tune": False}})
    return asyncio.run(inspect_inputs(job, None))


def read_rows(dataset, part_count=1, source=None):
    """Return the rows of `dataset` in training order, with their times and numeric values."""
    columns = dataset.columns
    options = type(columns.options)(has_numeric_values=True)
    request = dataset.request._replace(columns=columns._replace(has_times=True, options=options))
    reader = RowReader(dataset, 1, source or LocalStorage(), request)
    parts = [(Fraction(i, part_count), Fraction(i + 1, part_count)) for i in range(part_count)]
    return collect_batches([b for part in parts for b in reader.read_rows(part)], request.columns)


def list_row_ids(train, **keys):
    files = select_files(train, **keys).train
    return [i for file in files for i in pq.ParquetFile(file.path).read()["row_id"].to_pylist()]


def assert_needs_time(train):
    with pytest.raises(InvalidInputError, match=r"time order is unknown.*Set data\.time"):
        select_files(train)


def assert_ascending(train, **keys):
    row_ids = list_row_ids(train, **keys)
    assert row_ids == sorted(row_ids)
    assert len(row_ids) > 1


def assert_ascending_with_time(train, is_required, time="row_id", **keys):
    """Without the key, the input is refused if `is_required`, and otherwise has the same order."""
    (assert_needs_time if is_required else assert_ascending)(train)
    assert_ascending(train, time=time, **keys)
