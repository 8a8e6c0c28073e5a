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


TIMES = {
    "column": {"time": "time"},
    "derived": {"time": "t", "derived": {"t": "make_timestamp(1000000 * seconds)"}},
    "delayed": {"time": "time", "label_delay_seconds": 600},
    "derived and delayed": {
        "time": "t",
        "derived": {"t": "make_timestamp(1000000 * seconds)"},
        "label_delay_seconds": 600,
    },
}


def train_on_flattened_day(file_format, is_flattened, **keys):
    """The first of three days has no objects if `is_flattened`. Returns the trained row count."""
    times = pd.Timestamp("2026-03-01", tz="UTC") + pd.to_timedelta(7 * INDICES, "min")
    rows = pd.DataFrame({"label": INDICES % 4 == 0, "time": times, "ad": INDICES % 7})
    rows["seconds"] = [int(time.timestamp()) for time in times]
    rows["source"] = np.where(times.day == 1, "legacy", "new")
    devices = [{"os": "ios", "seconds": seconds} for seconds in rows.seconds]
    is_flat = (times.day == 1) & is_flattened
    rows["device"] = pd.Series(devices).where(~is_flat, None)
    rows["device.os"] = np.where(is_flat, "ios", None)
    rows["device.seconds"] = rows.seconds.where(is_flat)
    rows.to_parquet("logs.parquet")
    rows.to_json("logs.jsonl", orient="records", lines=True, date_format="iso")
    data = {"train": f"logs.{file_format}", "categorical": ["ad"]} | keys
    job = {"data": data, "model": {"parameter_count": 8000}, "training": {"tune": False}}
    row_count = scatterfit.train_reference(job, "model").row_count
    if "train_range" not in keys:
        assert scatterfit.evaluate("model", data["train"]).row_count
    return row_count


@pytest.mark.parametrize("file_format", ["parquet", "jsonl"])
@pytest.mark.parametrize("time", TIMES)
def test_flattened_rows_outside_the_range_are_accepted(file_format, time):
    keys = TIMES[time] | {"filter": "device['os'] <> 'bot'"}
    keys["train_range"] = ["2026-03-02", "2026-03-04"]
    expected = train_on_flattened_day(file_format, False, **keys)
    assert train_on_flattened_day(file_format, True, **keys) == expected
    keys["train_range"] = ["2026-03-01T23:00:00", "2026-03-04"]
    with pytest.raises(InvalidInputError, match="flattened column"):
        train_on_flattened_day(file_format, True, **keys)


@pytest.mark.parametrize("file_format", ["parquet", "jsonl"])
def test_flattened_rows_whose_object_has_the_time_need_a_filter_that_drops_them(file_format):
    keys = {"time": "t", "derived": {"t": "make_timestamp(1000000 * device['seconds']::BIGINT)"}}
    with pytest.raises(InvalidInputError, match="flattened column"):
        train_on_flattened_day(file_format, True, train_range=["2026-03-01", "2026-03-04"], **keys)
    keys |= {"filter": "source = 'new'", "label_delay_seconds": 600}
    expected = train_on_flattened_day(file_format, False, **keys)
    assert train_on_flattened_day(file_format, True, **keys) == expected
