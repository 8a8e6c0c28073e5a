"""Rows that are sorted by the label are tested for further groups on a full set of blocks."""

import numpy as np
import pandas as pd

import scatterfit
from scatterfit.data.inspection import grouping


def test_few_negative_rows_still_fill_all_blocks(monkeypatch):
    block_counts = []
    create_agreements = grouping.Agreements

    def count_blocks(hashes, positions):
        block_counts.append(len(hashes))
        return create_agreements(hashes, positions)

    monkeypatch.setattr(grouping, "Agreements", count_blocks)
    indices = np.arange(120_000)
    rows = pd.DataFrame({"label": (indices >= 24_000).astype(int), "user": indices % 24_000 // 6})
    rows.to_parquet("rows.parquet")
    job = {"data": {"train": "rows.parquet", "categorical": ["user"]}, "training": {"tune": False}}
    assert "grouped by 'user'" in scatterfit.plan(job).row_order
    assert block_counts == [grouping.MAX_BLOCK_COUNT]
