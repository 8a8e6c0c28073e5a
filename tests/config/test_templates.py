import datetime
from pathlib import Path

import pytest

import scatterfit
from scatterfit.config.times import parse_instant, parse_time_range
from scatterfit.errors import InvalidJobError

DATE = datetime.date(2026, 3, 8)


def load_data(**keys):
    return scatterfit.load_job({"data": {"train": "/logs", **keys}}, DATE).data


def test_ranges_take_templates_and_toml_values():
    Path("job.toml").write_text(
        '[data]\ntrain = "logs"\ntrain_range = [2026-03-01, "{date-1}"]\n'
        'holdout_range = ["{date-1}T06:00", 2026-03-08T02:00:00+02:00]\nlabel_cutoff = 2026-03-09\n'
        "[registry]"
    )
    data = scatterfit.load_job("job.toml", DATE).data
    assert data.train_range == ("2026-03-01", "2026-03-07")
    assert data.label_cutoff == "2026-03-09"
    expected = (parse_instant("2026-03-07 06:00Z"), parse_instant("2026-03-08"))
    assert parse_time_range(data.holdout_range) == expected


def test_expanded_paths_keep_their_templates_and_days():
    days, month = "/a/{date-2..date-1:%d}", "/b/{date:%Y/%m}"
    job = scatterfit.load_job({"data": {"train": days, "holdout": month}}, DATE)
    assert job.data.path_templates == {
        "/a/06": (days, DATE.replace(day=6)),
        "/a/07": (days, DATE.replace(day=7)),
        "/b/2026/03": (month, None),
    }
    assert scatterfit.load_job(job) == job


def test_whole_clock_in_a_template_is_midnight():
    assert load_data(filter="t < '{date:%F %H:%M:%S}'").filter == "t < '2026-03-08 00:00:00'"


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ({"train_range": ["{date}", "{date}"]}, r"data\.train_range: .* is empty"),
        ({"train_range": ["yesterday", "{date}"]}, r"data\.train_range: 'yesterday'"),
        ({"path_templates": {"a": ["b", None]}}, "path_templates is set by load_job"),
        ({"train_range": [1, 2]}, "train_range"),
        ({"label_cutoff": "noon"}, r"data\.label_cutoff: 'noon'"),
        (
            {"train_range": ["{date-7}", "{date}"], "holdout_range": ["{date-1}", "{date}"]},
            "overlaps data.train_range",
        ),
        ({"holdout": "/h", "holdout_range": ["{date-1}", "{date}"]}, "exclude each other"),
        ({"train": "/logs/{date:%Y%m%d/%H}"}, "%H would always be midnight"),
    ],
)
def test_invalid_times_are_refused(keys, message):
    with pytest.raises(InvalidJobError, match=message):
        load_data(**keys)
