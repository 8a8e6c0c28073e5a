"""A flat column such as `page.position` beside an object `page`."""

import numpy as np
import pandas as pd
import pytest

import scatterfit
from scatterfit.errors import InvalidInputError

INDICES = np.arange(600)


def test_object_that_never_has_the_member_does_not_hide_its_serving_value():
    rows = pd.DataFrame({"label": INDICES % 4 == 0, "page.position": 1 + INDICES % 2})
    rows["page"] = [{"id": str(index % 3)} if index % 5 else None for index in INDICES]
    rows.to_parquet("logs.parquet")
    data = {"train": "logs.parquet", "categorical": ["page.position", "page.id"]}
    data["serving_values"] = {"page.position": 1}
    scatterfit.train_reference({"data": data, "training": {"tune": False}}, "model")
    model = scatterfit.load_model("model")
    requests = rows[["page"]].head(10)
    expected = model.predict(requests.assign(**{"page.position": 1}))
    assert model.predict(requests).tolist() == expected.tolist()


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="the check ignores time ranges")
def test_flattened_rows_outside_the_range_are_accepted():
    times = pd.Timestamp("2026-03-01", tz="UTC") + pd.to_timedelta(5 * INDICES, "min")
    is_flattened = times < pd.Timestamp("2026-03-02", tz="UTC")
    rows = pd.DataFrame({"label": INDICES % 4 == 0, "time": times, "ad": INDICES % 7})
    rows["device"] = [None if flag else {"os": "ios"} for flag in is_flattened]
    rows["device.os"] = ["ios" if flag else None for flag in is_flattened]
    rows.to_parquet("logs.parquet")
    data = {"train": "logs.parquet", "categorical": ["ad"], "filter": "device['os'] <> 'bot'"}
    data |= {"time": "time", "train_range": ["2026-03-02", "2026-03-04"]}
    result = scatterfit.train_reference({"data": data, "training": {"tune": False}})
    assert result.row_count == np.count_nonzero(~is_flattened)
