import pytest

from scatterfit.data.order.paths import parse_path_dates


@pytest.mark.parametrize(
    ("paths", "expected_ranks"),
    [
        ("month=02/day=28/a month=03/day=01/a month=03/day=28/a", [0, 1, 2]),
        ("month=12/day=31/a month=12/day=31/b month=01/day=01/a", [0, 0, 1]),
        ("c=a/day=28/a c=b/day=28/a c=a/day=01/a c=b/day=01/a", [0, 0, 1, 1]),
        ("c=a/day=2/a c=b/day=1/a c=b/day=2/a", [1, 0, 1]),
        ("day_2/a day_3/a day_1/b day_2/b", [1, 2, 0, 1]),
        ("month=2026-02/day=28/a month=2026-03/day=01/a", [0, 1]),
        ("year=2026/month=03/day=01/20260316.gz year=2026/month=03/day=02/20260303.gz", [0, 1]),
        ("year=2026/c=a/month=1/day=1/a year=2025/c=b/month=12/day=31/a", [1, 0]),
        ("day=1/month=1/year=2026/a day=31/month=12/year=2025/a", [1, 0]),
        ("day=1/20260316_031502_00042_x7k2p day=2/20260303_031502_00042_x7k2p", [0, 1]),
        ("year=2026/month=03/20260302.gz year=2026/month=03/20260301.gz", [1, 0]),
    ],
)
def test_order_of_the_job_and_of_directories_precedes_other_dates(paths, expected_ranks):
    dates = parse_path_dates([f"/logs/{path}" for path in paths.split()])
    assert [sorted(set(dates)).index(date) for date in dates] == expected_ranks


@pytest.mark.parametrize("layout", ["day={0}/week_day={1}", "cohort_day={1}/day={0}"])
def test_prefixed_partition_does_not_replace_the_day(layout):
    paths = [f"/logs/year=2026/month=3/{layout.format(day, day % 7)}/a.csv" for day in (6, 7)]
    assert parse_path_dates(paths) == [(2026, 3, 6, 0), (2026, 3, 7, 0)]
