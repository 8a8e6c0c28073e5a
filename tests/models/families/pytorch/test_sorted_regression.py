"""Rows that are sorted by a continuous label train as well as any others."""

import numpy as np
import pytest

import scatterfit
from tests.models import known_truth

pytest.importorskip("torch")

SOURCE = """
from torch import nn


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.table = nn.EmbeddingBag(10_000, 1, mode="sum")
        nn.init.zeros_(self.table.weight)

    def forward(self, numeric, hashes):
        return self.table(hashes % 10_000)


def build_model(summary):
    return Model(), nn.MSELoss()
"""


@pytest.mark.parametrize("layout", ["ascending", "descending", "sorted files"])
def test_rows_that_are_sorted_by_a_real_label_are_shuffled(layout, tmp_path):
    random = np.random.default_rng(0)
    rows = known_truth.generate_table(random, 40_000, [100, 20], 0.5)
    rows["label"] = known_truth.sum_effects(random, rows.to_numpy().T) + random.normal(0, 1, 40_000)
    (tmp_path / "logs").mkdir()
    file_count = 3 if layout == "sorted files" else 1
    for index in range(file_count):
        part = rows[index:30_000:file_count].sort_values("label", ascending=layout != "descending")
        part.to_parquet(tmp_path / f"logs/{index}.parquet", index=False)
    (tmp_path / "sum_model.py").write_text(SOURCE)
    job = {
        "data": {
            "train": tmp_path / "logs",
            "holdout": rows[30_000:],
            "categorical": ["field_0", "field_1"],
        },
        "model": {
            "type": "torch",
            "builder": "sum_model:build_model",
            "task": "regression",
            "import_directory": str(tmp_path),
        },
        "training": {"shard_count": 2},
    }
    assert scatterfit.train_reference(job).metrics.r2 > 0.45
