"""Polars' integers of 128 bits have the predictions of their text."""

import json
from pathlib import Path
from random import Random

import numpy as np
import polars as pl
import pytest

import scatterfit
from tests.service.serving.logs import export_model

pytestmark = pytest.mark.skipif(not hasattr(pl, "Int128"), reason="this Polars lacks Int128")
RANGES = {
    "signed": (-9, 9),
    "unsigned": (0, 2**64),
    "mixed": (-(2**63), 2**64),
    "wide": (0, 2**127),
}


def generate_records(name):
    rng = Random(name)
    ids = [None, 7, *(rng.randrange(*RANGES[name]) for _ in range(12))]

    def draw_record():
        ad = {"id": rng.choice(ids), "slots": [rng.choice(ids[1:]) for _ in range(2)]}
        items = [{"id": rng.choice(ids[1:])} for _ in range(rng.randrange(3))]
        record = {"label": rng.randrange(2), "id": rng.choice(ids), "items": items}
        return record | {"ad": rng.choice([ad, ad, None])}

    return [draw_record() for _ in range(300)]


@pytest.mark.parametrize("name", RANGES)
def test_frame_trains_and_predicts_like_its_json_lines(name):
    records = generate_records(name)
    Path("rows.jsonl").write_text("".join(json.dumps(record) + "\n" for record in records))
    wide = pl.Int128
    ad_type = pl.Struct({"id": wide, "slots": pl.List(wide)})
    schema = {"label": pl.Int64, "id": wide, "items": pl.List(pl.Struct({"id": wide}))}
    frame = pl.read_ndjson("rows.jsonl", schema=schema | {"ad": ad_type})
    assert frame.to_dicts() == records
    data = {"numeric": [], "categorical": ["id", "items.id", "ad.id", "ad.slots"]}
    model = export_model("model", data | {"train": "rows.jsonl"})
    expected = model.predict("rows.jsonl")
    assert len(set(expected)) > 100
    for source in (frame, frame.to_dict()):
        np.testing.assert_array_equal(model.predict(source), expected)
    for index in range(20):
        assert model.predict(frame[index]) == expected[index]
    assert scatterfit.evaluate(model, frame).row_count == len(records)
    other = export_model("other", data | {"train": frame})
    np.testing.assert_array_equal(other.predict("rows.jsonl"), other.predict(frame))


def test_expression_computes_with_unsigned_ids():
    frame = pl.DataFrame(generate_records("unsigned"), {"label": pl.Int64, "id": pl.Int128})
    frame.write_csv("rows.csv")
    data = {"numeric": [], "categorical": ["x"], "derived": {"x": "id % 10"}}
    for train in (frame, "rows.csv"):
        model = export_model("model", data | {"train": train})
        expected = model.predict("rows.csv")
        assert len(set(expected)) > 3
        np.testing.assert_array_equal(model.predict(frame), expected)
