"""A schedule on logs with partitions that have rows on some days only."""

from contextlib import suppress
from pathlib import Path
from random import Random

import pytest

from scatterfit.service.scheduling.completeness import MissingPartitionsError
from tests.nightly.idle_nights import draw_times, get_date, write_rows
from tests.service.scheduling.test_complete_input import RANGES, ScheduledJob, write_hours
from tests.service.scheduling.test_layouts import assert_waits_only_without, is_waiting


@pytest.mark.parametrize("small_days", [range(-3, 2), [-3, -1, 0]], ids=["daily", "sparse"])
def test_second_night_does_not_wait_on_complete_logs(small_days):
    scheduled = ScheduledJob(time="ts", **RANGES)
    for day in range(-3, 2):
        write_hours([24 * day], "logs/dt=%Y-%m-%d/country=large/part")
        if day in small_days:
            write_hours([24 * day + 1], "logs/dt=%Y-%m-%d/country=small/part")
        if day == 0:
            scheduled.train_date(get_date(1))
    assert not is_waiting(scheduled, get_date(2))


def test_new_source_is_awaited_on_the_second_night():
    scheduled = ScheduledJob(train="logs/dt={date-1}")
    write_hours(range(0, 120, 24), "logs/dt=%Y-%m-%d/source=web/part")
    write_hours([72, 96], "logs/dt=%Y-%m-%d/source=new/part", 13)
    scheduled.train_date(get_date(4))
    assert_waits_only_without(
        scheduled, get_date(5), Path(f"logs/dt={get_date(4)}/source=new/part")
    )


def draw_countries(day_count):
    """Return each day's countries: one with rows on all days, and 30 with rows on half of them."""
    random = Random(0)
    return [{0} | {i for i in range(1, 31) if random.random() < 0.5} for _ in range(day_count)]


def list_run_days(day_count):
    """Schedule logs that begin with the first night."""
    scheduled = ScheduledJob(train="logs/dt={date-1}")
    run_days = []
    for day, countries in enumerate(draw_countries(day_count)):
        for index in sorted(countries):
            path = f"logs/dt={get_date(day)}/country=c{index}/part"
            write_rows(path, draw_times(day, 5 if index else 200, index))
        with suppress(MissingPartitionsError):
            scheduled.run_date(get_date(day + 1))
            run_days.append(day)
    return run_days


def test_wait_for_sparse_partitions_ends_without_earlier_logs():
    """A country of all earlier runs is awaited until two dates have lacked it."""
    countries = draw_countries(20)
    run_days = list_run_days(20)
    assert len(run_days) >= 5
    for count, day in enumerate(run_days[1:], start=1):
        usual = set.intersection(*(countries[earlier] for earlier in run_days[:count]))
        missed = countries[run_days[count - 1] + 1 : day]
        for index in usual - countries[day]:
            assert sum(index not in present for present in missed) >= 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one day shows no gap of a series")
def test_second_day_of_sparse_logs_does_not_wait():
    assert list_run_days(2) == [0, 1]
