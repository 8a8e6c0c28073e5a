"""No row is trained or scored with a null object whose members are in flat columns."""

import json
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from deltalake import write_deltalake

import scatterfit
from tests.service.serving.logs import export_model

PAGES = [None, {"kind": "a"}, {"kind": "b"}]
RECORDS = [{"label": i % 2, "ad": i % 5, "page": PAGES[i % 3]} for i in range(6000)]
FLAT_RECORD = {"label": 0, "ad": 1, "page.kind": "a"}
MESSAGE = r"'page', which is null beside the flattened column 'page\.kind'"


def write_input(file_format, records):
    frame = pd.DataFrame(records)
    if file_format == "jsonl":
        Path("logs").write_text("".join(json.dumps(record) + "\n" for record in records))
    elif file_format == "csv":
        texts = frame.page.map(json.dumps, na_action="ignore")
        frame.assign(page=texts).to_csv("logs", index=False)
    elif file_format == "parquet":
        frame.to_parquet("logs")
    elif file_format == "delta":
        write_deltalake("logs", frame, mode="overwrite", schema_mode="overwrite")
    return frame if file_format == "frame" else "logs"


def train_model(source, expression, names=(), **keys):
    data = {"numeric": [], "categorical": ["ad", "x", *names], "derived": {"x": expression}}
    return export_model("model", data | {"train": source} | keys)


@pytest.mark.parametrize("file_format", ["jsonl", "csv", "parquet", "delta", "frame"])
def test_last_row_with_a_flattened_member_is_refused(file_format):
    expression = "page->>'$.kind'" if file_format == "csv" else "page['kind']"
    both = [record | {"page.kind": (record["page"] or {}).get("kind")} for record in RECORDS]
    model = train_model(write_input(file_format, both), expression, ["page.kind"])
    source = write_input(file_format, [*RECORDS, FLAT_RECORD])
    with pytest.raises(scatterfit.InvalidInputError, match=MESSAGE):
        train_model(source, expression)
    with pytest.raises(scatterfit.InvalidInputError, match=MESSAGE):
        model.predict(source)


@pytest.mark.parametrize("file_format", ["jsonl", "csv", "parquet", "frame"])
@pytest.mark.parametrize(
    ("condition", "is_refused"),
    [
        ("ad < 9", False),
        ("nullif(ad, 9) >= 0", False),
        ("ad < 9 AND x = 'a'", False),
        ("ad < 9 AND page IS NOT NULL", False),
        ("CASE WHEN ad = 9 THEN false ELSE x = 'a' END", False),
        ("if(ad < 9, x = 'a', false)", False),
        ("ad > 0", True),
        ("CASE WHEN ad = 8 THEN false WHEN x = 'a' THEN true ELSE false END", True),
        ("if(nullif(ad, 9) < 0, false, x = 'a')", True),
        ("x = 'a'", True),
        ("page IS NOT NULL", True),
        ("ad < 9 OR page->>'$.kind' = 'a'", True),
    ],
)
def test_flattened_row_is_accepted_if_the_filter_drops_it_with_any_object(
    file_format, condition, is_refused
):
    def predict_records(records):
        source = write_input(file_format, records)
        model = train_model(source, "page->>'$.kind'", filter=condition)
        return model.predict(write_input(file_format, RECORDS[:15]))

    records = [FLAT_RECORD | {"ad": 9}, *RECORDS[:300]]
    if is_refused:
        with pytest.raises(scatterfit.InvalidInputError, match=MESSAGE):
            predict_records(records)
    else:
        nested = [{"label": 0, "ad": 9, "page": {"kind": "a"}}, *RECORDS[:300]]
        np.testing.assert_allclose(predict_records(records), predict_records(nested), rtol=1e-5)


def test_late_json_record_with_a_flattened_member_is_not_scored():
    model = train_model(write_input("jsonl", RECORDS), "page->>'$.kind'")
    with pytest.raises(scatterfit.InvalidInputError, match=MESSAGE):
        model.predict(write_input("jsonl", [*RECORDS, FLAT_RECORD]))
    records = [record | {"other": {"page.kind": "a"}, "page.kind": None} for record in RECORDS]
    np.testing.assert_array_equal(
        model.predict(write_input("jsonl", records)), model.predict(RECORDS)
    )


@pytest.mark.parametrize("file_format", ["jsonl", "parquet"])
def test_expression_may_read_both_forms(file_format):
    source = write_input(file_format, [*RECORDS, FLAT_RECORD | {"ad": 1}])
    predictions = train_model(source, "coalesce(page['kind'], \"page.kind\")").predict(source)
    assert predictions[-1] == predictions[1] != predictions[6]


def test_expression_that_reads_both_forms_may_ignore_a_fill_value():
    records = [row | {"page.kind": (row["page"] or {}).get("kind", "unknown")} for row in RECORDS]
    model = train_model(
        write_input("parquet", records[:300]), 'if(page IS NULL, NULL, "page.kind")'
    )
    expected = train_model(write_input("parquet", RECORDS[:300]), "page['kind']").predict(RECORDS)
    np.testing.assert_allclose(model.predict(records), expected, rtol=1e-5)


def test_unused_column_with_the_prefix_of_an_input_may_have_any_objects():
    frame = pd.DataFrame(RECORDS).assign(**{"page.kind": [None, 1, "a"] * 2000})
    assert len(train_model(frame, "page['kind']").predict(RECORDS)) == len(RECORDS)


@pytest.mark.parametrize("file_format", ["jsonl", "csv", "parquet", "frame"])
@pytest.mark.parametrize(
    ("expression", "names"),
    [("page->>'kind'", []), ("page->>'kind'", ["page.id"]), ("page IS NULL", ["page.id"])],
)
def test_flat_column_that_no_expression_reads_as_a_member_is_accepted(
    file_format, expression, names
):
    source = write_input(file_format, [record | {"page.id": 7} for record in RECORDS[:300]])
    assert len(set(train_model(source, expression, names).predict(source))) >= 10


@pytest.mark.parametrize("dtype", ["Int64", "string", "float64"])
def test_parquet_parent_without_objects_is_refused_in_any_type(dtype):
    model = train_model(write_input("jsonl", RECORDS[:300]), "page->>'kind'")
    pd.json_normalize(RECORDS[:3]).astype({"page": dtype}).to_parquet("flat")
    with pytest.raises(scatterfit.InvalidInputError, match=MESSAGE):
        model.predict("flat")


MAY_BE_FILLED = pytest.mark.xfail(strict=True, reason="a flat copy may have a fill value")
MAY_BE_NEW_KEY = pytest.mark.xfail(
    strict=True, raises=scatterfit.InvalidInputError, reason="it may be a new key of the object"
)


@pytest.mark.parametrize("key", ["kind", "voucher"])
def test_flattened_member_of_a_whole_json_object_is_refused_also_if_training_lacked_it(key):
    model = train_model(write_input("jsonl", RECORDS[:300]), "page IS NULL")
    with pytest.raises(scatterfit.InvalidInputError, match=f"flattened column 'page.{key}'"):
        model.predict(pd.json_normalize([{"ad": 1, "page": {key: "a"}}, {"ad": 1, "page": None}]))


@pytest.mark.parametrize(
    "flat_name",
    [pytest.param("page.kind", marks=MAY_BE_FILLED), pytest.param("page.id", marks=MAY_BE_NEW_KEY)],
)
def test_keys_of_a_whole_json_object_tell_its_flattened_members(flat_name):
    source = write_input("jsonl", [*RECORDS[:300], {"label": 0, "ad": 1, flat_name: "a"}])
    if flat_name == "page.kind":
        with pytest.raises(scatterfit.InvalidInputError, match=MESSAGE):
            train_model(source, "page IS NULL")
    else:
        model = train_model(source, "page IS NULL")
        assert len(model.predict(source)) == 301
        with pytest.raises(scatterfit.InvalidInputError, match=MESSAGE):
            model.predict([FLAT_RECORD | {"page": None}])


@pytest.mark.xfail(
    strict=True,
    raises=scatterfit.InvalidInputError,
    reason="a fill value cannot be told from the member of a flattened row",
)
def test_flat_copy_may_have_a_fill_value_beside_a_null_object():
    records = [row | {"page.kind": (row["page"] or {}).get("kind", "unknown")} for row in RECORDS]
    model = train_model(write_input("parquet", records[:300]), "page['kind']")
    np.testing.assert_array_equal(model.predict(records[:15]), model.predict(RECORDS[:15]))
