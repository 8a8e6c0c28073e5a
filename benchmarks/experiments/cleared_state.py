"""The holdout loss of a `deepfm` chain whose bases keep or clear their residuals.

    python -m benchmarks.experiments.cleared_state DIRECTORY --seed 0

See `EncodingSettings.last_round_index` and journal/round-roofline.md.
"""

import argparse
import dataclasses
from contextlib import nullcontext
from pathlib import Path
from unittest.mock import patch

import pyarrow.parquet as pq

import scatterfit
from benchmarks.working_sets.rows import (
    LABEL,
    NUMERIC_NAMES,
    generate_table,
    list_categorical_names,
)
from scatterfit.exchange.sparse_table import SparseTableExchange
from tests.platforms.test_toy_platform import ToyPlatform

NIGHT_COUNT = 5
NIGHT_ROW_COUNT = 2_000_000
HOLDOUT_ROW_COUNT = 500_000


def write_nights(directory, seed):
    """Each night has a day of a fortnight, and its holdout has rows of the whole next day."""
    directory.mkdir(parents=True, exist_ok=True)
    for index in range(NIGHT_COUNT + 1):
        table = generate_table(index * NIGHT_ROW_COUNT, NIGHT_ROW_COUNT, seed, 14 * NIGHT_ROW_COUNT)
        pq.write_table(table, directory / f"train-{index}.parquet", row_group_size=50_000)
        holdout = table[:: NIGHT_ROW_COUNT // HOLDOUT_ROW_COUNT]
        pq.write_table(holdout, directory / f"holdout-{index - 1}.parquet", row_group_size=50_000)


def train_chain(directory):
    platform = ToyPlatform()
    base = {}
    losses = []
    for index in range(NIGHT_COUNT):
        job = {
            "data": {
                "train": str(directory / f"train-{index}.parquet"),
                "holdout": str(directory / f"holdout-{index}.parquet"),
                "label": LABEL,
                "numeric": NUMERIC_NAMES,
                "categorical": list_categorical_names(),
            },
            "model": {"type": "deepfm", "parameter_count": 16_000_000},
            "training": {"shard_count": 4, "round_count": 16, "tune": False},
        }
        result = scatterfit.train(job | base, platform=platform)
        base = {"warm_start_run": result.run_id}
        losses.append(result.metrics.log_loss)
    return losses


def keep_state(exchange, partition, grid, rule, encodings, initialize_rows, settings, seed):
    settings = dataclasses.replace(settings, last_round_index=None)
    arguments = (partition, grid, rule, encodings, initialize_rows, settings, seed)
    super(SparseTableExchange, exchange).__init__(*arguments)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    write_nights(options.directory, options.seed)
    variants = {
        "cleared": nullcontext(),
        "kept": patch.object(SparseTableExchange, "__init__", keep_state),
    }
    for name, context in variants.items():
        with context:
            print(name, *(f"{loss:.6f}" for loss in train_chain(options.directory)), flush=True)


if __name__ == "__main__":
    main()
