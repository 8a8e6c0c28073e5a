"""The open bugs of journal/bugs/lookup-tables.md."""

import numpy as np
import pandas as pd
import pytest

import scatterfit

ROW_COUNT = 20_000


def generate_rows(item_count):
    random = np.random.default_rng(0)
    items = random.integers(item_count, size=ROW_COUNT)
    labels = random.random(ROW_COUNT) < 0.1 + 0.6 * (items % 2)
    return pd.DataFrame({"item_id": items, "slot": np.arange(ROW_COUNT) % 3, "label": labels})


def create_job(train, items, **data):
    lookups = {"item": {"input": items, "keys": {"item_id": "id"}}}
    data |= {"train": train, "categorical": ["slot", "item.code"], "lookups": lookups}
    return {"data": data, "training": {"tune": False}}


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only `slot` identifies a row")
def test_holdout_of_copies_is_refused_if_few_features_are_logged():
    rows = generate_rows(1_000_000)
    items = pd.DataFrame({"id": rows.item_id.unique(), "code": rows.item_id.unique()})
    with pytest.raises(scatterfit.InvalidInputError, match="repeats rows"):
        scatterfit.train_reference(create_job(rows, items, holdout=rows[:4000]))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the logs' format decides the rule")
def test_spellings_of_a_table_do_not_depend_on_the_format_of_the_logs():
    rows = generate_rows(2)
    rows.to_parquet("rows.parquet")
    rows.to_json("rows.jsonl", orient="records", lines=True)
    items = pd.DataFrame({"id": [0, 1], "code": ["3", "3.0"]})
    jobs = (create_job(path, items) for path in ("rows.parquet", "rows.jsonl"))
    assert len({scatterfit.train_reference(job).model_digest for job in jobs}) == 1
