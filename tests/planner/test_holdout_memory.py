"""With working sets, the evaluation holds the table rows of a shard's whole holdout."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import scatterfit


def write_lists(path, row_count, length):
    generator = np.random.default_rng(length)
    items = generator.integers(2**40, size=row_count * length)
    lists = pa.ListArray.from_arrays(np.arange(row_count + 1) * length, items)
    pq.write_table(pa.table({"label": np.arange(row_count) % 2, "items": lists}), path)


def test_longer_lists_of_the_holdout_are_planned(tmp_path):
    row_count = 10_000
    rank = 64
    write_lists(tmp_path / "train.parquet", row_count, 1)

    def plan_peak_mb(holdout_length):
        path = tmp_path / f"holdout-{holdout_length}.parquet"
        write_lists(path, row_count, holdout_length)
        job = {
            "data": {
                "train": tmp_path / "train.parquet",
                "holdout": path,
                "categorical": ["items"],
            },
            "model": {"parameter_count": 400_000_000, "rank": rank},
            "training": {"shard_count": 2, "round_count": 2, "tune": False},
            "workers": {"count": 2, "memory_mb": 4096, "update": "working-sets"},
        }
        return scatterfit.plan(job).peak_memory_mb

    shard_id_count = row_count * 100 / 2
    assert plan_peak_mb(100) - plan_peak_mb(2) > 4 * rank * shard_id_count / 2**20
