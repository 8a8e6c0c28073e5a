"""Measures the AUC of honest improvements and of leaked labels, and the gate's share for each.

Usage: python -m benchmarks.gate_gains JOB STRONGEST_COLUMN, for a job with two Parquet files.
"""

import sys

import numpy as np
import pandas as pd

import scatterfit
from scatterfit.nightly.gate import compute_auc_gain_share

LEAKS = {
    "exact copy": lambda labels, draws: labels,
    "copy with 5% flipped": lambda labels, draws: labels ^ (draws < 0.05),
    "copy with 10% flipped": lambda labels, draws: labels ^ (draws < 0.1),
    "copy with 20% flipped": lambda labels, draws: labels ^ (draws < 0.2),
    "set for 80% of the positives": lambda labels, draws: labels & (draws < 0.8),
    "set for 50% of the positives": lambda labels, draws: labels & (draws < 0.5),
}


def main(job_path: str, strongest_column: str) -> None:
    data = scatterfit.load_job(job_path).data
    train, holdout = (pd.read_parquet(paths[0]) for paths in (data.train, data.holdout))
    random = np.random.default_rng(0)

    def measure_auc(model_type: str = "fm", **keys: object) -> float:
        tables = {"train": train, "holdout": holdout, "numeric": data.numeric}
        tables |= {"categorical": data.categorical} | keys
        job = {"data": tables, "model": {"type": model_type}}
        return scatterfit.train_reference(job).metrics.auc

    def print_change(name: str, old_auc: float, new_auc: float) -> None:
        share = compute_auc_gain_share(old_auc, new_auc)
        print(f"{name}: {old_auc:.4f} to {new_auc:.4f}, share {share:.2f}", flush=True)

    auc = measure_auc()
    for factor in (2, 10):
        rows = train[random.random(len(train)) < 1 / factor]
        print_change(f"{factor} times the rows", measure_auc(train=rows), auc)
    print_change("linear to fm", measure_auc("linear"), auc)
    print_change("fm to deepfm", auc, measure_auc("deepfm"))
    others = [name for name in data.categorical if name != strongest_column]
    print_change(f"adding {strongest_column}", measure_auc(categorical=others), auc)
    for name, create_leak in LEAKS.items():
        for frame in (train, holdout):
            frame["leak"] = create_leak(frame[data.label] > 0, random.random(len(frame)))
        print_change(name, auc, measure_auc(categorical=[*data.categorical, "leak"]))


if __name__ == "__main__":
    main(*sys.argv[1:])
