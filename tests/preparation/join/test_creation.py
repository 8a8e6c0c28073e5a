"""The estimates of the join, from which its shards and their memory follow."""

import numpy as np
import pandas as pd
import pytest

from scatterfit.data.sources.local import LocalStorage
from scatterfit.preparation.join.reading import iterate_source_keys
from tests.service.submission.time_helpers import inspect_job

DAY_ROW_COUNT = 2000
SOURCE_COUNT = 8


def test_compacted_days_with_few_bytes_count_by_their_rows(tmp_path):
    """Half of the rows are in 2% of the bytes."""
    for day in range(16):
        ids = day * DAY_ROW_COUNT + np.arange(DAY_ROW_COUNT)
        rows = pd.DataFrame({"id": ids, "y": ids % 2, "ad": ids % 7, "agent": "x" * 400})
        rows["ts"] = pd.Timestamp("2026-03-01") + pd.Timedelta(days=day)
        if day < 8:
            rows.to_parquet(tmp_path / f"{day:02}.parquet", row_group_size=1000)
        else:
            rows.to_csv(tmp_path / f"{day:02}.csv", index=False)
    join = inspect_job(tmp_path, label="y", categorical=["ad"], row_id="id", time="ts").join
    assert join.rows.row_count == pytest.approx(16 * DAY_ROW_COUNT, rel=0.1)
    sources = (
        iterate_source_keys(join, i, SOURCE_COUNT, LocalStorage()) for i in range(SOURCE_COUNT)
    )
    counts = [sum(batch.row_count for batch in batches) for batches in sources]
    assert sum(counts) == 16 * DAY_ROW_COUNT
    assert max(counts) <= 1.5 * np.mean(counts)
