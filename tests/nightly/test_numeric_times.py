"""A chain leaves out a small trained file whether `data.time` has instants or numbers."""

import pytest

from tests.nightly.idle_nights import IdlePlatform, draw_times, get_date, run_night, write_rows
from tests.nightly.test_late_rows import get_rows


@pytest.mark.parametrize("time", ["ts", "user"])
@pytest.mark.parametrize("row_filter", [None, "user % 7 > 0"])
def test_fixed_file_is_trained_once(time, row_filter):
    platform = IdlePlatform()
    fixed_rows = draw_times(0, 100, seed=1)
    write_rows("fixed", fixed_rows)
    keys = {"train": ["fixed", "logs/dt={date-1}"], "time": time, "filter": row_filter}
    for day in range(3):
        write_rows(f"logs/dt={get_date(day)}/part", times := draw_times(day, 1000))
        rows = times if day else times | fixed_rows
        expected = {row for row in rows if row % 7 or not row_filter}
        night = run_night(platform, day + 1, **keys)
        assert (night.trained | night.evaluated, bool(night.base_run_id)) == (expected, day > 0)


def test_fixed_file_keeps_the_rows_that_an_earlier_filter_has_dropped():
    platform = IdlePlatform()
    write_rows("fixed", fixed_rows := draw_times(0, 100, seed=1))
    keys = {"train": ["fixed", "logs/dt={date-1}"], "time": "user"}
    for day in range(2):
        write_rows(f"logs/dt={get_date(day)}/part", draw_times(day, 1000))
    run_night(platform, 1, **keys, filter="user % 7 > 0")
    assert {row for row in fixed_rows if not row % 7} <= get_rows(run_night(platform, 2, **keys))
