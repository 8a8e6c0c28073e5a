"""Trains a nightly chain, and measures night 8 with and without one more feature.

python -m benchmarks.added_feature --model-type fm --row-count 100000 --seed-count 5
"""

import argparse
import io
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
from pyarrow import csv

import scatterfit
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.platforms.interface import Platform
from scatterfit.synthetic import generate_text

NIGHT_COUNT = 8
HOLDOUT_ROW_COUNT = 200_000
NUMERIC_NAMES = ["I1", "I2", "I3"]
CATEGORICAL_NAMES = [f"C{index}" for index in range(1, 13)]
USEFUL_NAMES = ["C2", "C7"]
"""Columns of the generator's truth that the first seven nights do not use."""
USELESS_CARDINALITIES = {"noise_10": 10, "noise_1000": 1000, "noise_id": 10**9}


def write_rows(path: Path, seed: int, night_index: int, row_count: int) -> None:
    """Write one night's rows as CSV. The night after the last one is the holdout."""
    workload = scatterfit.Workload(
        seed=seed,
        click_rate=0.2,
        numeric_field_count=len(NUMERIC_NAMES),
        categorical_field_count=len(CATEGORICAL_NAMES),
    )
    total_count = NIGHT_COUNT * row_count
    if night_index == NIGHT_COUNT:
        row_count = HOLDOUT_ROW_COUNT
        text = generate_text(workload, 0, row_count, row_count, True)
    else:
        text = generate_text(workload, night_index * row_count, row_count, total_count)
    table = csv.read_csv(
        io.BytesIO(text),
        csv.ReadOptions(column_names=["label", *NUMERIC_NAMES, *CATEGORICAL_NAMES]),
        csv.ParseOptions(delimiter="\t"),
        csv.ConvertOptions(column_types=dict.fromkeys(CATEGORICAL_NAMES, pa.string())),
    )
    generator = np.random.default_rng([seed, night_index])
    for name, cardinality in USELESS_CARDINALITIES.items():
        table = table.append_column(name, [generator.integers(cardinality, size=row_count)])
    csv.write_csv(table, path)


def measure_chain(
    directory: Path, platform: Platform, seed: int, arguments: argparse.Namespace
) -> dict[str, float]:
    """Return the holdout log loss of night 8 for each added feature, and under "none" without."""
    names = [name for name in CATEGORICAL_NAMES if name not in USEFUL_NAMES]
    data = {"train": directory / "night.csv", "numeric": NUMERIC_NAMES, "categorical": names}
    job: dict[str, object] = {
        "data": data,
        "model": {"type": arguments.model_type, "parameter_count": arguments.parameter_count},
        "training": {"shard_count": arguments.shard_count},
        "workers": {"count": 1},
    }
    for night_index in range(NIGHT_COUNT):
        write_rows(directory / "night.csv", seed, night_index, arguments.row_count)
        if night_index < NIGHT_COUNT - 1:
            job["warm_start_run"] = scatterfit.train(job, platform=platform).run_id
    data["holdout"] = directory / "holdout.csv"
    write_rows(directory / "holdout.csv", seed, NIGHT_COUNT, arguments.row_count)

    def compute_log_loss(added_names: list[str], job: dict[str, object]) -> float:
        data["categorical"] = added_names + names
        metrics = scatterfit.train_reference(job, platform=platform).metrics
        assert metrics is not None and metrics.log_loss is not None
        return metrics.log_loss

    losses = {"none": compute_log_loss([], job)}
    for name in [*USEFUL_NAMES, *USELESS_CARDINALITIES]:
        losses[name] = compute_log_loss([name], job)
    losses["cold_start"] = compute_log_loss(USEFUL_NAMES[:1], job | {"warm_start_run": None})
    return losses


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model-type", default="fm")
    parser.add_argument("--parameter-count", type=int)
    parser.add_argument("--row-count", type=int, default=100_000)
    parser.add_argument("--shard-count", type=int, default=2)
    parser.add_argument("--seed-count", type=int, default=5)
    arguments = parser.parse_args()
    emulator = EmulatorConfig(latency="none", cold_start_seconds=0, store_process_count=1)
    for seed in range(arguments.seed_count):
        with (
            tempfile.TemporaryDirectory() as directory,
            open_local_emulator(Path(directory, "emulator"), emulator) as platform,
        ):
            losses = measure_chain(Path(directory), platform, seed, arguments)
        baseline = losses.pop("none")
        changes = (f"{name} {loss / baseline - 1:+.3%}" for name, loss in losses.items())
        print(f"seed {seed}: {baseline:.5f}", *changes, sep=", ", flush=True)


if __name__ == "__main__":
    main()
