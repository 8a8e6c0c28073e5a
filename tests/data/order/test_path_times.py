import datetime

import pytest

from scatterfit.config.times import format_time
from scatterfit.core.input_files import InputFile
from scatterfit.data.order.path_times import assign_path_times
from scatterfit.data.order.times import get_time_kind, rank_periods


def assign_times(paths, days=()):
    return assign_path_times([InputFile(f"/logs/{path}", 1) for path in paths.split()], days)


def format_range(file):
    if file.time_range is None:
        return None
    return f"{format_time(file.time_range[0])} {format_time(file.time_range[1] + 1)}"


DAY = "2026-03-01 2026-03-02"
HOUR = "2026-03-01T07:00:00Z 2026-03-01T08:00:00Z"


@pytest.mark.parametrize(
    ("paths", "expected"),
    [
        ("dt=2026-03-01/a", DAY),
        ("eventDate=20260301/site=7/a", DAY),
        ("2026/03/01/07/a", DAY),
        ("clicks-20260301-01.gz", DAY),
        ("year=2026/month=3/day=1/a", DAY),
        ("2026/month=3/day=1/a", DAY),
        ("month=2026-03/day=1/a", DAY),
        ("dt=2026-03-01%2000%3A00%3A00/a", DAY),
        ("dt=2026-03-01/20260302.gz dt=2026-03-01/20260309.gz", DAY),
        ("2026-03-01/20260302_031502_00042_x7k2p 2026-03-01/20260309_031502_00042_x7k2p", DAY),
        ("2026-04-01/2026-03-01.csv 2026-04-01/2026-03-02.csv", DAY),
        ("run=2026-04-01/dt=2026-03-01/a run=2026-04-01/dt=2026-03-02/a", DAY),
        ("2026-03-01/eu/a 2026-03-02/eu/a holdout.csv", DAY),
        ("year=2026/month=3/cohort_day=5/day=1/week_day=7/a", DAY),
        ("dt=2026-03-01/hour=7/a", HOUR),
        ("dt=2026-03-01/load_hour=07/a", HOUR),
        ("dt=2026-03-01/hourOfDay=07.gz", HOUR),
        ("2026-03-01/c=de/hh=07/a", HOUR),
        ("ts_hour=2026-03-01-07/a", HOUR),
        ("year=2026/month=3/day=1/hour=7/a year=2026/month=3/day=1/hour=8/a", HOUR),
        ("year=2026/month=12/a", "2026-12-01 2027-01-01"),
        ("year=2026/a", "2026-01-01 2027-01-01"),
        ("export-2026-04-01/a export-2026-04-01/b", None),
        ("2026-04-01/clicks/a", None),
        ("20260301-0000-4000-8000-000000000000.parquet", None),
        ("dt=2026-02-30/a", None),
        ("hour=7/a hour=8/a", None),
    ],
)
def test_first_path_states_its_interval(paths, expected):
    assert format_range(assign_times(paths)[0]) == expected


def test_template_gives_a_day_to_a_path_without_a_year():
    (file,) = assign_times("month=03/day=01/h=07/20260309.gz", [datetime.date(2026, 3, 1)])
    assert format_range(file) == HOUR


@pytest.mark.parametrize(
    ("paths", "kind", "expected_ranks"),
    [
        ("month=02/day=28/a month=03/day=01/a month=03/day=28/a", "number", [0, 1, 2]),
        ("month=12/day=31/a month=12/day=31/b month=01/day=01/a", "number", [0, 0, 1]),
        ("c=a/day=28/a c=b/day=28/a c=a/day=01/a c=b/day=01/a", "number", [0, 0, 1, 1]),
        ("c=a/day=2/a c=b/day=1/a c=b/day=2/a", "number", [1, 0, 1]),
        ("day_2/a day_3/a day_1/b day_2/b", "number", [1, 2, 0, 1]),
        ("2026-04-01/day_2 2026-04-01/day_10", "number", [0, 1]),
        ("month=2026-02/day=28/a month=2026-03/day=01/a", "instant", [0, 1]),
        ("year=2026/c=a/month=1/day=1/a year=2025/c=b/month=12/day=31/a", "instant", [1, 0]),
        ("day=1/month=1/year=2026/a day=31/month=12/year=2025/a", "instant", [1, 0]),
        ("day=1/20260316_031502_00042_x7k2p day=2/20260303_031502_00042_x7k2p", "number", [0, 1]),
        ("year=2026/month=03/20260302.gz year=2026/month=03/20260301.gz", "instant", [1, 0]),
        ("2026-04-01 2026-04-02 rest", None, None),
    ],
)
def test_periods_follow_the_job_and_the_directories(paths, kind, expected_ranks):
    files = assign_times(paths)
    assert (get_time_kind(files), rank_periods(files)) == (kind, expected_ranks)
