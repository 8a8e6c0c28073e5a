"""`data.holdout_fraction` holds out the same rows after a compaction that keeps their order."""

from pathlib import Path

import numpy as np
import pandas as pd
import pytest

import scatterfit
from scatterfit.data.sampling import sampler

ROW_COUNT = 120_000


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the split hashes bins, which depend on the sample"
)
def test_compaction_of_a_sampled_input_with_a_numeric_feature_keeps_the_holdout(monkeypatch):
    monkeypatch.setattr(sampler, "SMALL_INPUT_SIZE", 1 << 16)
    random = np.random.default_rng(0)
    rows = pd.DataFrame({"user": np.arange(ROW_COUNT), "price": random.uniform(1, 99, ROW_COUNT)})
    rows = rows.assign(label=random.integers(2, size=ROW_COUNT), group=rows.user % 20)
    row_counts = []
    for file_count in (1, 12):
        (directory := Path(str(file_count))).mkdir()
        for index, part in rows.groupby(rows.user * file_count // ROW_COUNT):
            part.to_csv(directory / f"{index:02d}.csv", index=False)
        data = {"train": directory, "numeric": ["price"], "categorical": ["user"]}
        data |= {"holdout_fraction": 0.1, "segments": ["group"]}
        job = {"data": data, "model": {"type": "linear"}, "training": {"tune": False}}
        segments = scatterfit.train_reference(job).segment_metrics
        row_counts.append({segment.value: segment.row_count for segment in segments})
    assert row_counts[0] == row_counts[1]
