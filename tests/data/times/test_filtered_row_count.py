"""`filtered_row_count` does not depend on how the rows are divided into files."""

import pytest

import scatterfit
from tests.data.labels.test_maturity import create_job, generate_rows, write_days

FILTER_FIRST = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="one count has the rows of the filter and the range"
)


@pytest.mark.parametrize(
    ("is_partitioned", "row_filter"),
    [
        (True, None),
        (True, "site > 0"),
        (False, None),
        pytest.param(False, "site > 0", marks=FILTER_FIRST),
    ],
)
def test_rows_outside_the_range_do_not_count_as_filtered(tmp_path, is_partitioned, row_filter):
    rows = generate_rows(3000, 3)
    train = write_days(rows, tmp_path, "parquet") if is_partitioned else rows
    job = create_job(train, train_range=["2026-03-03", "2026-03-04"], filter=row_filter)
    expected = ((rows.time.dt.day == 3) & (rows.site == 0)).sum() if row_filter else 0
    assert scatterfit.train_reference(job).filtered_row_count == expected
