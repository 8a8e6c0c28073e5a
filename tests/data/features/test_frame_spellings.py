"""A row has the same prediction in every container and division into files, or is refused."""

import datetime

import numpy as np
import pandas as pd
import polars as pl
import pyarrow.csv
import pytest
from msgspec.structs import replace

from scatterfit.data.inspection.files import inspect_files
from scatterfit.data.sources.listing import list_local_files
from scatterfit.data.sources.local import LocalStorage
from scatterfit.errors import InvalidInputError
from tests.data.features.test_inherited_notations import CONFIG, list_hashes
from tests.data.features.test_value_rules import train_model, write_log


@pytest.mark.parametrize(
    ("values", "read_file"),
    [
        (["007", "7"], pd.read_csv),
        (["007", "7", None], pd.read_csv),
        (["True", "true"], pd.read_csv),
        (["NA", None, "US"], pd.read_csv),
        (["NA", None, "1"], pyarrow.csv.read_csv),
        (["0x1a", "0X2B"], pyarrow.csv.read_csv),
    ],
)
def test_frame_that_has_lost_a_spelling_is_refused(tmp_path, values, read_file):
    path = write_log(tmp_path / "log.csv", values)
    model = train_model(tmp_path, path)
    with pytest.raises(InvalidInputError, match=r"column 'value' .* read it as strings"):
        model.predict(read_file(path))
    frame = pd.read_csv(path, dtype=str, keep_default_na=False)
    for rows in (frame, frame.replace("", None), frame.astype("category")):
        np.testing.assert_array_equal(model.predict(rows), model.predict(path))


@pytest.mark.parametrize(
    "create_frame",
    [
        pl.DataFrame,
        pytest.param(
            pyarrow.table,
            marks=pytest.mark.xfail(
                strict=True, raises=InvalidInputError, reason="pyarrow.csv reads NA as that table"
            ),
        ),
    ],
)
def test_row_with_a_missing_value_is_scored_alone(tmp_path, create_frame):
    model = train_model(tmp_path, write_log(tmp_path / "log.csv", ["NA", None, "US"]))
    expected = model.predict(create_frame({"value": ["US", None]}))[1]
    assert model.predict(create_frame({"value": [None]}))[0] == expected


def test_arrow_column_of_the_null_type_has_two_meanings(tmp_path):
    model = train_model(tmp_path, write_log(tmp_path / "log.csv", ["NA", None, "US"]))
    path = tmp_path / "row.csv"
    path.write_text("value\nNA\n")
    table = pyarrow.table({"value": [None]})
    assert table.equals(pyarrow.csv.read_csv(path), check_metadata=True)
    with pytest.raises(InvalidInputError, match="the type string instead of null"):
        model.predict(table)
    missing = model.predict(table.cast(pyarrow.schema({"value": pyarrow.string()})))
    assert model.predict({"value": [None]}) == missing != model.predict(path)


def test_model_of_typed_input_accepts_a_frame_of_missing_values(tmp_path):
    model = train_model(tmp_path, write_log(tmp_path / "log.parquet", ["NA", None]))
    assert model.predict(pd.DataFrame({"value": [None]})) == model.predict({"value": [None]})


@pytest.mark.parametrize(
    ("first", "second", "is_distinct"),
    [
        (["2.9", "2.1"], ["2.10", "2.9"], True),
        ([2.9, 2.1], ["2.10", "2.9"], False),
    ],
)
def test_versions_in_separate_files_are_distinct(tmp_path, first, second, is_distinct):
    paths = [write_log(tmp_path / "a.parquet", first), write_log(tmp_path / "b.csv", second)]
    files = [file for path in paths for file in list_local_files(str(path), {})]
    config = inspect_files(files, CONFIG, LocalStorage())[0].config
    old, new = list_hashes(config, {"value": ["2.1", "2.10"]})
    assert (old != new) == is_distinct


def test_duration_has_its_unit_among_other_python_types(tmp_path):
    model = train_model(tmp_path, write_log(tmp_path / "log.csv", [2, 2000]), numeric=["value"])
    values = [np.timedelta64(2000, "ms"), datetime.timedelta(seconds=2), np.timedelta64("NaT")]
    expected = model.predict({"value": [2, 2, None]})
    np.testing.assert_array_equal(model.predict({"value": values}), expected)


@pytest.mark.parametrize("contents", [(["2.1"], ["2.10"]), (["2.9", "2.1"], ["2.10", "2.90"])])
def test_versions_or_prices_in_separate_files_need_a_declaration(tmp_path, contents):
    paths = [write_log(tmp_path / f"{values[0]}.csv", values) for values in contents]
    files = [file for path in paths for file in list_local_files(str(path), {})]
    with pytest.raises(InvalidInputError, match=r"data\.spellings"):
        inspect_files(files, CONFIG, LocalStorage())
    for spellings in ("distinct", "equal"):
        declared = replace(CONFIG, spellings={"value": spellings})
        config = inspect_files(files, declared, LocalStorage())[0].config
        old, new = list_hashes(config, {"value": ["2.1", "2.10"]})
        assert (old == new) == (spellings == "equal")
