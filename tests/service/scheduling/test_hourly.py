"""Schedules with `interval_hours`, whose `{date}` is an instant."""

import asyncio
import datetime
import json
from contextlib import nullcontext
from random import Random

import msgspec
import pytest

import scatterfit
from scatterfit.config.nightly import ScheduleConfig, expand_date_ranges, get_instant, parse_date
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.protocol.inputs import Inputs
from scatterfit.service.scheduling.outcome_log import log_outcomes
from tests.nightly.idle_nights import get_date, read_times, write_rows
from tests.service.scheduling.test_complete_input import ScheduledJob, get_hour, write_hours

HOURLY = {"time": "00:10", "interval_hours": 1}
RANGES = {"train_range": ["{date-2}", "{date-1h}"], "holdout_range": ["{date-1h}", "{date}"]}


def list_trained_hours(spec):
    times = read_times(msgspec.json.decode(spec.inputs, type=Inputs).train)[0]
    return sorted({int(time / 1e6 - get_hour(0).timestamp()) // 3600 for time in times})


@pytest.mark.parametrize("interval_hours", [1, 2, 3, 4, 6, 8, 12, 24])
def test_due_date_is_the_last_one_whose_time_has_come(interval_hours):
    random = Random(interval_hours)
    for _ in range(200):
        hours, minutes = random.randrange(24), random.randrange(60)
        config = ScheduleConfig(time=f"{hours:02}:{minutes:02}", interval_hours=interval_hours)
        now = random.uniform(1e9, 2e9)
        due_time = config.get_due_time(config.get_due_date(now))
        assert due_time <= now < due_time + 3600 * interval_hours
        assert (due_time - 3600 * hours - 60 * minutes) % (3600 * interval_hours) == 0
        start = random.choice([get_hour, get_date])(random.randrange(100))
        delay = get_instant(config.get_first_date(start)) - get_instant(start)
        assert datetime.timedelta() <= delay < config.interval


@pytest.mark.parametrize(
    ("pattern", "expected"),
    [
        ("{date-1}", ["2024-02-29T01:00:00Z"]),
        ("{date-2h:%Y-%m-%d/%H}", ["2024-02-29/23"]),
        ("{date-2h..date:%d/%H}", ["29/23", "01/00", "01/01"]),
    ],
)
def test_templates_of_an_instant(pattern, expected):
    assert list(expand_date_ranges([pattern], parse_date("2024-03-01T03:00+02:00"))) == expected


def test_loaded_job_keeps_its_hour():
    tables = {"data": {"train": "s3://b/{date}"}, "schedule": HOURLY}
    job = scatterfit.load_job(tables, parse_date("2024-03-01T07:20"))
    assert job.data.train == ("s3://b/2024-03-01T07:00:00Z",)
    assert scatterfit.load_job(job) == job
    assert scatterfit.load_job(tables, parse_date("2024-03-01")).hour == 0
    with pytest.raises(InvalidJobError, match=r"schedule\.interval_hours.*valid values"):
        scatterfit.load_job(tables | {"schedule": HOURLY | {"interval_hours": 5}})


def test_hourly_path_continues_the_chain():
    scheduled = ScheduledJob(HOURLY, train="logs/{date-1h:dt=%Y-%m-%d/hour=%H}")
    write_hours(range(22, 26), row_count=100)
    specs = [scheduled.run_date(get_hour(index)) for index in (23, 24, 25)]
    assert list(map(list_trained_hours, specs)) == [[22], [23], [24]]
    assert [s.job.warm_start_run for s in specs[1:]] == [s.run_id for s in specs[:2]]


@pytest.mark.parametrize("time", ["ts", None])
def test_next_hour_catches_up_after_missed_and_rolled_back_ones(time, monkeypatch, capsys):
    scheduled = ScheduledJob(HOURLY, time=time, **RANGES)
    write_hours(range(24))
    assert list_trained_hours(scheduled.run_date(get_hour(23))) == list(range(22))
    assert list_trained_hours(scheduled.run_date(get_hour(24))) == [22]
    scatterfit.rollback("job", platform=scheduled.platform)
    write_hours([25])
    with pytest.raises(InvalidInputError, match="waiting for 1 missing"):
        scheduled.submit_date(get_hour(26))
    write_hours([24])
    assert list_trained_hours(scheduled.run_date(get_hour(26))) == [22, 23, 24]

    now = get_hour(26).timestamp() + 900
    monkeypatch.setattr("time.time", lambda: now)
    (status,) = scatterfit.list_schedules(platform=scheduled.platform)
    outcomes = [date.outcome for date in status.dates[:4]]
    assert outcomes == ["promoted", "missing", "rolled_back", "promoted"]
    asyncio.run(log_outcomes(scheduled.connection, "job", now))
    lines = map(json.loads, capsys.readouterr().out.splitlines())
    outcomes = [(line["date"], line["outcome"]) for line in lines]
    assert [outcome for _, outcome in outcomes[:-3]] == ["missing"] * 23 + ["promoted"]
    assert outcomes[-3:] == [
        ("2025-01-02T00:00:00Z", "rolled_back"),
        ("2025-01-02T01:00:00Z", "missing"),
        ("2025-01-02T02:00:00Z", "promoted"),
    ]


def test_dead_schedule_needs_attention_with_a_long_delay():
    scheduled = ScheduledJob(HOURLY | {"max_delay_seconds": 86_400}, **RANGES)
    (status,) = scatterfit.list_schedules(platform=scheduled.platform)
    assert "is missing" in status.describe_problem()


def test_gate_compares_an_hour_with_that_hour_of_earlier_days():
    scheduled = ScheduledJob(HOURLY, time="ts", **RANGES)
    write_hours(range(30), row_count=100)
    write_hours([2, 26, 27], row_count=10)
    scheduled.run_date(get_hour(27))
    scheduled.run_date(get_hour(28))
    with pytest.raises(AssertionError, match=r"10 rows in its new hours .* have 100"):
        scheduled.run_date(get_hour(29))


@pytest.mark.parametrize(("usual_count", "row_count"), [(10, 10), (300, 90)])
def test_first_hourly_path_is_compared_with_that_hour_of_its_chain(usual_count, row_count):
    scheduled = ScheduledJob(train="logs/dt={date-1}")
    write_hours(range(24), row_count=100)
    write_hours([3], row_count=usual_count)
    scheduled.train_date(get_date(1))
    write_hours([27], row_count=row_count)
    scheduled.job["data"]["train"] = "logs/{date-1h:dt=%Y-%m-%d/hour=%H}"
    refusal = pytest.raises(AssertionError, match=r"90 rows in its new hours .* have 300")
    with refusal if row_count < usual_count else nullcontext():
        scheduled.train_date(get_hour(28))


def test_first_hour_is_not_compared_with_a_daily_file():
    scheduled = ScheduledJob(train="logs/dt={date-1}")
    write_hours([0], "logs/dt=%Y-%m-%d/part", row_count=2400)
    scheduled.train_date(get_date(1))
    write_hours([47, 48], row_count=100)
    scheduled.job["data"]["train"] = "logs/{date-1h:dt=%Y-%m-%d/hour=%H}"
    scheduled.train_date(get_hour(48))
    scheduled.train_date(get_hour(49))
    assert len(scatterfit.list_models("job", platform=scheduled.platform)) == 3


@pytest.mark.parametrize(("usual_count", "row_count"), [(10, 10), (100, 20)])
def test_first_run_on_the_history_is_no_baseline_of_its_hour(usual_count, row_count):
    scheduled = ScheduledJob(HOURLY, train="logs")
    write_hours(range(30), row_count=100)
    write_hours([5, 29], row_count=usual_count)
    scheduled.train_date(get_hour(30))
    write_hours([53], row_count=row_count)
    scheduled.job["data"]["train"] = "logs/{date-1h:dt=%Y-%m-%d/hour=%H}"
    refusal = pytest.raises(AssertionError, match=r"20 rows in its new hours .* have 100")
    with refusal if row_count < usual_count else nullcontext():
        scheduled.train_date(get_hour(54))


def test_hourly_range_is_not_compared_with_daily_files():
    scheduled = ScheduledJob(HOURLY, **RANGES | {"train_range": ["{date-9}", "{date-1h}"]})
    write_hours([0, 24, 48], "logs/dt=%Y-%m-%d/part", row_count=2400)
    write_hours(range(72, 99), row_count=100)
    for hour in (96, 97, 98, 99):
        scheduled.train_date(get_hour(hour))
    write_hours([98, 99], row_count=20)
    with pytest.raises(AssertionError, match="min_row_ratio"):
        scheduled.train_date(get_hour(100))


@pytest.mark.parametrize("lag_minutes", [35, 95])
def test_logs_that_always_lag_pass_only_with_an_hour_of_rows(lag_minutes):
    scheduled = ScheduledJob(HOURLY, time="ts", train_range=["{date-2}", "{date}"])

    def train_hour(hour, first_hour, step=1):
        start, end = (int(get_hour(h).timestamp()) - 60 * lag_minutes for h in (first_hour, hour))
        write_rows(f"logs/{hour}", range(10**6 * start, 10**6 * end, 36_000_001 * step))
        scheduled.train_date(get_hour(hour))

    train_hour(30, 0)
    for hour in (31, 32):
        train_hour(hour, hour - 1)
    with pytest.raises(AssertionError, match="min_row_ratio"):
        train_hour(33, 32, step=5)


def test_quiet_block_from_midnight_is_compared_with_earlier_ones():
    scheduled = ScheduledJob(HOURLY | {"interval_hours": 6}, train_range=["{date-3}", "{date}"])
    write_hours(range(0, 60, 6), row_count=160)
    write_hours([0, 24, 48], row_count=40)
    for hour in (48, 54, 60):
        scheduled.train_date(get_hour(hour))
    assert len(scatterfit.list_models("job", platform=scheduled.platform)) == 3


def test_late_rows_do_not_count_for_the_new_hour():
    scheduled = ScheduledJob(HOURLY, time="ts", **RANGES)
    write_hours(range(30), row_count=100)
    write_hours([27], row_count=10)
    scheduled.run_date(get_hour(28))
    start_time = int(get_hour(5).timestamp() * 1e6) + 10**9
    write_rows(f"logs/dt={get_date(0)}/hour=05/late", range(start_time, start_time + 90))
    with pytest.raises(AssertionError, match=r"10 rows in its new hours .* have 100"):
        scheduled.run_date(get_hour(29))
