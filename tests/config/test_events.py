"""The keys of a job on raw streams."""

import datetime

import msgspec
import pytest

from scatterfit.config.job import Job, list_input_patterns, load_job
from scatterfit.errors import InvalidJobError

CLICKS = {"input": "clicks", "key": "id", "time": "ts", "window_seconds": [-300, 3600]}


def load_data(clicks=(), **keys):
    data = {
        "train": "impressions",
        "time": "ts",
        "row_id": "id",
        "categorical": ["ad", "position"],
        "label": ["clicked", "converted"],
        "conditional_labels": {"converted": "clicked"},
        "serving_values": {"position": 1},
        "events": {"clicked": CLICKS | dict(clicks), "converted": CLICKS | {"input": "s3://b/c"}},
    }
    job = load_job({"data": data | keys, "model": {"type": "deepfm"}}, datetime.date(2026, 3, 2))
    assert load_job(msgspec.json.decode(msgspec.json.encode(job), type=Job)) == job
    return job.data


def test_event_inputs_are_resolved_and_templates_expanded(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    data = load_data({"input": "clicks/{date-1}", "filter": "day < '{date}'"})
    paths = (f"{tmp_path}/impressions", f"{tmp_path}/clicks/2026-03-01", "s3://b/c")
    assert list_input_patterns(data) == paths
    stream = data.create_stream_config("clicked")
    assert (stream.row_id, stream.time, stream.filter) == ("id", "ts", "day < '2026-03-02'")


def test_stream_that_no_label_names_is_not_read():
    data = load_data(label=["clicked"])
    assert (data.label, list(data.events), data.conditional_labels) == ("clicked", ["clicked"], {})


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({"row_id": None}, "needs data.row_id"),
        ({"time": None}, "needs data.time"),
        ({"label": "label"}, "names no table of data.events"),
        ({"label": []}, "data.label"),
        ({"label": ["clicked", "Clicked"]}, "more than once"),
        ({"label": "converted"}, "'clicked': add it to data.label"),
        ({"conditional_labels": {"clicked": "clicked"}}, "itself conditional"),
        ({"categorical": ["converted"]}, "also listed as a feature"),
        ({"derived": {"clicked": "1"}}, "both a table of events and a derived column"),
        ({"serving_values": {"slot": 1}}, "'slot', which no feature reads"),
        ({"clicks": {"window_seconds": [5, 1]}}, "ends before it starts"),
        ({"clicks": {"input": []}}, "data.events.clicked.input"),
        ({"clicks": {"filter": "random() < 1"}}, "data.events.clicked.filter"),
    ],
)
def test_invalid_keys_are_refused(keys, message):
    with pytest.raises(InvalidJobError, match=message):
        load_data(**keys)
