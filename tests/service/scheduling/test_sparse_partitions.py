"""A schedule on logs with partitions that have rows on some days only."""

import pytest

from tests.nightly.idle_nights import get_date
from tests.service.scheduling.test_complete_input import RANGES, ScheduledJob, write_hours
from tests.service.scheduling.test_layouts import is_waiting


@pytest.mark.parametrize(
    "small_days",
    [
        range(-3, 2),
        pytest.param(
            [-3, -1, 0],
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="only sparse events are not awaited"
            ),
        ),
    ],
    ids=["daily", "sparse"],
)
def test_second_night_does_not_wait_on_complete_logs(small_days):
    scheduled = ScheduledJob(time="ts", **RANGES)
    for day in range(-3, 2):
        write_hours([24 * day], "logs/dt=%Y-%m-%d/country=large/part")
        if day in small_days:
            write_hours([24 * day + 1], "logs/dt=%Y-%m-%d/country=small/part")
        if day == 0:
            scheduled.train_date(get_date(1))
    assert not is_waiting(scheduled, get_date(2))
