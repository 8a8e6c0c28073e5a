"""`data.holdout_fraction` holds out the same rows after a compaction that keeps their order."""

from pathlib import Path

import msgspec
import numpy as np
import pandas as pd
import pytest

import scatterfit
from scatterfit.config.features import HoldoutKey
from scatterfit.data.sampling import sampler

ROW_COUNT = 120_000


@pytest.mark.parametrize(
    "fields", [{"categorical": ["user"]}, {"categorical": [], "crosses": [["price", "group"]]}]
)
def test_compaction_of_an_input_with_a_numeric_feature_keeps_the_holdout(monkeypatch, fields):
    random = np.random.default_rng(0)
    rows = pd.DataFrame({"user": np.arange(ROW_COUNT), "price": random.uniform(1, 99, ROW_COUNT)})
    rows = rows.assign(label=random.integers(2, size=ROW_COUNT), group=rows.user % 20)
    rows.loc[::1000, "price"] = np.nan
    row_counts = []
    layouts = [(1, "csv", 1 << 16), (12, "csv", 1 << 16), (3, "parquet", 1 << 26)]
    for file_count, file_format, small_size in layouts:
        monkeypatch.setattr(sampler, "SMALL_INPUT_SIZE", small_size)
        (directory := Path(str(file_count))).mkdir()
        for index, part in rows.groupby(rows.user * file_count // ROW_COUNT):
            write_part = getattr(part, f"to_{file_format}")
            write_part(directory / f"{index:02d}.{file_format}", index=False)
        data = {"train": directory, "numeric": ["price"], **fields}
        data |= {"holdout_fraction": 0.1, "segments": ["group"]}
        if "crosses" in fields:  # Equal rows would be divided by their position in a file.
            data["filter"] = "price IS NOT NULL"
        job = {"data": data, "model": {"type": "linear"}, "training": {"tune": False}}
        segments = scatterfit.train_reference(job).segment_metrics
        row_counts.append({segment.value: segment.row_count for segment in segments})
    assert row_counts[0] == row_counts[1] == row_counts[2]
    assert sum(row_counts[0].values()) == pytest.approx(0.1 * ROW_COUNT, rel=0.03)


def test_key_of_an_earlier_release_keeps_the_encoding_that_a_split_digest_covers():
    stored = b'{"hash_keys":[0,1],"has_context":true,"copy_count":1}'
    assert msgspec.json.encode(msgspec.json.decode(stored, type=HoldoutKey)) == stored
