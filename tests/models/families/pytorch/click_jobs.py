"""Small jobs on generated clicks, whose builder is a copy of `module_kinds.py`."""

import shutil
from pathlib import Path

import numpy as np
import pandas as pd

from tests.jobs import INSTANT_EMULATOR


def write_clicks(path, row_count, seed):
    random = np.random.default_rng(seed)
    ads, sites = random.integers(20, size=(2, row_count))
    prices = random.normal(3, 1, row_count).round(2)
    logits = ads % 3 - sites % 2 + 0.5 * prices - 3
    labels = (random.logistic(size=row_count) < logits).astype(int)
    rows = pd.DataFrame({"label": labels, "ad": ads, "site": sites, "price": prices})
    rows.to_csv(path, index=False)


def create_job(directory, model_type="torch", arguments=None, **training):
    write_clicks(directory / "train.csv", 4000, 0)
    write_clicks(directory / "holdout.csv", 1000, 1)
    model = {"type": model_type}
    if model_type == "torch":
        shutil.copy(Path(__file__).with_name("module_kinds.py"), directory / "click_model.py")
        model |= {
            "builder": "click_model:build_model",
            "import_directory": str(directory),
            "arguments": arguments or {},
            "task": (arguments or {}).get("task", "binary"),
        }
    return {
        "data": {
            "train": str(directory / "train.csv"),
            "holdout": str(directory / "holdout.csv"),
            "numeric": ["price"],
            "categorical": ["ad", "site"],
        },
        "model": model,
        "training": {"shard_count": 1, "round_count": 6} | training,
        "emulator": INSTANT_EMULATOR,
    }


def edit_module(directory, old_text, new_text):
    path = directory / "click_model.py"
    assert old_text in path.read_text()
    path.write_text(path.read_text().replace(old_text, new_text))
