import time
from datetime import UTC, date, datetime, timedelta

import pytest

from scatterfit.config.job import load_job
from scatterfit.config.nightly import ScheduleConfig, expand_date_templates, get_utc_date
from scatterfit.errors import InvalidJobError


@pytest.mark.parametrize(
    ("pattern", "expected"),
    [
        ("logs/{date}/*.gz", "logs/2024-03-01/*.gz"),
        ("logs/{date-1}", "logs/2024-02-29"),
        ("s3://b/{date+31:%Y/%m/%d}/{date:%Y}", "s3://b/2024/04/01/2024"),
        ("logs/{other}", "logs/{other}"),
    ],
)
def test_templates_expand(pattern, expected):
    assert expand_date_templates(pattern, date(2024, 3, 1)) == expected


@pytest.mark.parametrize("pattern", ["{date", "{date-}", "{date - 1}", "{date:}", "{dates}"])
def test_malformed_template_is_an_error(pattern):
    with pytest.raises(InvalidJobError, match="invalid date template"):
        expand_date_templates(pattern, date(2024, 3, 1))


@pytest.mark.parametrize(
    ("pattern", "expected"),
    [
        ("dt={date-2..date-1}", ["dt=2024-02-28", "dt=2024-02-29"]),
        ("{date-1..date:%Y/%m/%d}", ["2024/02/29", "2024/03/01"]),
        ("{date:%Y}/{date-1..date:%m}/{date-1..date:%d}", ["2024/02/29", "2024/03/01"]),
        ("{date-20..date+1:%m}", ["02", "03"]),
    ],
)
def test_date_range_repeats_the_path(pattern, expected):
    job = load_job({"data": {"train": f"s3://b/{pattern}"}}, date(2024, 3, 1))
    assert job.data.train == tuple(f"s3://b/{path}" for path in expected)


@pytest.mark.parametrize(
    ("pattern", "message"),
    [
        ("{date-1..date-7}", "start with its earlier date"),
        ("{date-366..date}", "at most 366 days"),
        ("{date-2..date}/{date-1..date}", "same length"),
        ("{date-7..-1}", "invalid date template"),
    ],
)
def test_invalid_date_range_is_an_error(pattern, message):
    with pytest.raises(InvalidJobError, match=message):
        load_job({"data": {"train": pattern}})


def test_date_comes_from_the_argument_then_the_job_and_loading_is_idempotent():
    source = {"date": "2024-03-01", "data": {"train": "s3://b/{date}"}}
    assert load_job(source).data.train == ("s3://b/2024-03-01",)
    job = load_job(source, date(2024, 5, 5))
    assert job.data.train == ("s3://b/2024-05-05",)
    assert load_job(job) == job


def test_registry_refuses_a_missing_holdout_and_a_future_date():
    with pytest.raises(InvalidJobError, match="holdout"):
        load_job({"data": {"train": "a"}, "registry": {}})
    future_date = get_utc_date(time.time()) + timedelta(30)
    with pytest.raises(InvalidJobError, match="future"):
        load_job({"data": {"train": "a", "holdout": "b"}, "registry": {}}, future_date)


def test_date_becomes_due_at_the_scheduled_time():
    schedule = ScheduleConfig(time="02:30")
    start_time = datetime(2024, 3, 1, 2, 30, tzinfo=UTC).timestamp()
    assert schedule.get_due_date(start_time - 1) == date(2024, 2, 29)
    assert schedule.get_due_date(start_time) == date(2024, 3, 1)
