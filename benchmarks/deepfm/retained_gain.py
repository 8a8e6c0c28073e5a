"""Trains models on generated rows, and prints the share of the deep gain that shards retain.

    python -m benchmarks.deepfm.retained_gain DIRECTORY --common truth=cubic,seed=0+1+2 \\
        type=fm,factor_scale=0.7+1+1.4 shard_count=1+32

An experiment overrides fields of `Experiment` or keys of `[training]`, and `+` separates the values
of a grid. `DIRECTORY` keeps the labels and all results, so later calls can add seeds or baselines.
A loss is the expected holdout log loss above that of the true probabilities, in millinats, with
the best intercept. Each baseline is the sequential setting with the lowest mean loss over its
seeds. The truth `streams` is the click label of `StreamWorkload`, and `streams7` that of its
seed 7. `ClickStream` has the others.
"""

import argparse
import contextlib
import json
import resource
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path
from statistics import mean
from typing import Any, NamedTuple

import numpy as np

from benchmarks.deepfm.click_stream import ClickStream
from benchmarks.deepfm.labelled_stream import LabelledStream
from scatterfit.config.data import DataConfig
from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.grid import create_grid, get_max_one_level_shard_count
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.core.schedule import get_shard_interval
from scatterfit.data.inspection.profiling import subsample_rows
from scatterfit.data.inspection.row_overlap import measure_overlap
from scatterfit.models.evaluation.intercept import solve_offset
from scatterfit.models.factory import create_model
from scatterfit.models.interface.defaults import resolve_model
from scatterfit.reference import run_rounds

BATCH_ROW_COUNT = 8192
RATE_NAMES = ("linear", "factor", "dense", "embedding")


class Experiment(NamedTuple):
    truth: str = "cubic"
    row_count: int = 8_000_000
    type: str = "deepfm"
    shard_count: int = 1
    seed: int = 0
    parameter_count: int | None = None
    linear_scale: float = 1
    factor_scale: float = 1
    dense_scale: float = 1
    embedding_scale: float = 1
    """Each scale multiplies the default of a learning rate."""


def open_stream(truth: str, row_count: int, directory: Path) -> ClickStream | LabelledStream:
    if truth.startswith("streams"):
        return LabelledStream(row_count, directory, int(truth.removeprefix("streams") or 0))
    return ClickStream(truth, row_count, directory)


def measure_loss(directory: Path, settings: dict[str, Any]) -> float:
    keys = {key: value for key, value in settings.items() if key not in Experiment._fields}
    experiment = Experiment(**{key: settings[key] for key in settings.keys() - keys.keys()})
    stream = open_stream(experiment.truth, experiment.row_count, directory)
    holdout, true_logits = stream.create_holdout()
    overlap = measure_overlap(subsample_rows(holdout))
    summary = InputSummary(
        stream.field_count, 0, stream.row_count, stream.positive_rate, overlap=overlap
    )
    config = ModelConfig(type=experiment.type, parameter_count=experiment.parameter_count)
    keys |= {"shard_count": experiment.shard_count, "seed": experiment.seed}
    _, defaults = resolve_model(config, TrainingConfig(**keys), summary)
    for name in RATE_NAMES:
        if scale := settings.get(f"{name}_scale"):
            keys[f"{name}_learning_rate"] = scale * getattr(defaults, f"{name}_learning_rate")
    config, training = resolve_model(config, TrainingConfig(**keys), summary)

    def read_round(round_index: int, shard_index: int) -> Iterator[RowBatch]:
        interval = get_shard_interval(training, round_index, shard_index)
        start, end = (int(bound * stream.row_count) for bound in interval)
        for first in range(start, end, BATCH_ROW_COUNT):
            yield stream.read_rows(first, min(first + BATCH_ROW_COUNT, end))

    grid = create_grid(training.shard_count, get_max_one_level_shard_count(config.type))
    model = create_model(config, training, summary, grid)
    result = run_rounds(model, training, grid, read_round, None, 1, DataConfig(train="unused"))
    return compute_excess_loss(result.replica.learner.compute_logits(holdout), true_logits)


def compute_excess_loss(logits: np.ndarray, true_logits: np.ndarray) -> float:
    probabilities = 1 / (1 + np.exp(-true_logits))
    logits = logits + solve_offset(logits, np.ones(len(logits)), probabilities.mean())
    losses = [np.mean(np.logaddexp(0, z) - probabilities * z) for z in (logits, true_logits)]
    return 1000 * (losses[0] - losses[1])


def run_experiment(directory: Path, settings: dict[str, Any]) -> None:
    start_time = time.process_time()
    loss = round(measure_loss(directory, settings), 4)
    line = json.dumps(settings | {"loss": loss, "seconds": round(time.process_time() - start_time)})
    with (directory / "results.jsonl").open("a") as file:
        print(line, file=file)
    peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024
    print(line, f"peak memory {peak_mb} MB", flush=True)


def expand_grid(text: str) -> list[dict[str, Any]]:
    def parse_value(value: str) -> Any:
        with contextlib.suppress(ValueError):
            return json.loads(value)
        return value

    grid = dict(item.split("=") for item in text.split(",") if item)
    columns = [map(parse_value, values.split("+")) for values in grid.values()]
    return [dict(zip(grid, values, strict=True)) for values in product(*columns)]


def print_summary(directory: Path) -> None:
    losses = defaultdict(dict)
    for line in (directory / "results.jsonl").read_text().splitlines():
        result = Experiment()._asdict() | json.loads(line)
        *key, seed, loss, _ = map(result.pop, (*Experiment._fields[:5], "loss", "seconds"))
        changes = sorted(result.items() - Experiment._field_defaults.items())
        losses[*key, ",".join(f"{name}={value}" for name, value in changes)][seed] = loss
    baselines = defaultdict(lambda: np.nan)
    for key, values in losses.items():
        if key[3] == 1:
            baselines[key[:3]] = np.fmin(baselines[key[:3]], mean(values.values()))
    for key, values in sorted(losses.items()):
        fm_loss = baselines[*key[:2], "fm"]
        gain = fm_loss - baselines[key[:3]]
        cells = (
            f"{loss:.3f}" + (f" ({(fm_loss - loss) / gain:.0%})" if gain > 0 else "")
            for _, loss in sorted(values.items())
        )
        print(*key, "|", *cells)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("experiments", nargs="*")
    parser.add_argument("--common", default="", help="settings of all experiments")
    parser.add_argument("--process-count", type=int, default=1)
    arguments = parser.parse_intermixed_args()
    grids = (expand_grid(f"{arguments.common},{text}") for text in arguments.experiments)
    experiments = [settings for grid in grids for settings in grid]
    arguments.directory.mkdir(parents=True, exist_ok=True)
    for settings in experiments:  # The processes only read the labels.
        settings = Experiment()._asdict() | settings
        open_stream(settings["truth"], settings["row_count"], arguments.directory)
    with ProcessPoolExecutor(arguments.process_count) as executor:
        list(executor.map(partial(run_experiment, arguments.directory), experiments))
    print_summary(arguments.directory)


if __name__ == "__main__":
    main()
