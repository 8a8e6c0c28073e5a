"""Trains one model on generated rows with the installed `scatterfit`, and prints its scores.

    python -m benchmarks.quality.trial DIRECTORY '{"truth": "streams", "row_count": 32000000}'

`benchmarks.quality.bar` runs this with each interpreter, so it also works with earlier releases.
Settings other than the fields of `Trial` are keys of `[training]`.
"""

import dataclasses
import json
import runpy
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

import scatterfit
from benchmarks.quality.truths import SOURCES, Holdout, Source, compute_sigmoid
from scatterfit.config.data import DataConfig, EventsConfig
from scatterfit.config.job import load_job
from scatterfit.core.grid import create_grid, get_max_one_level_shard_count
from scatterfit.core.input_files import InputFile
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.core.schedule import get_shard_interval
from scatterfit.core.set_aside import plan_set_aside
from scatterfit.data.batches import concatenate_batches, select_rows
from scatterfit.data.features.columns import get_columns
from scatterfit.data.holdout.set_aside import RowSplitter
from scatterfit.data.inspection.profiling import subsample_rows
from scatterfit.data.inspection.row_overlap import measure_overlap
from scatterfit.data.labels.flags import finish_labels
from scatterfit.data.sampling.sample_scales import RowSample
from scatterfit.data.sampling.summary import summarize_samples
from scatterfit.models.factory import create_model
from scatterfit.reference import run_rounds
from scatterfit.service.submission.defaults import resolve_computation

BATCH_ROW_COUNT = 32_768
SAMPLE_PART_COUNT = 400
SAMPLE_PART_ROW_COUNT = 500
MIN_SEGMENT_SHARE = 0.01
"""Of a head's positives."""
ROWS_PER_PARAMETER = 5
"""As in the fortnight job. The table is never smaller than the default of a large input."""
MIN_PARAMETER_COUNT = 50_000_000
SAMPLES_IN_READER = "rate_model" in InputSummary.__struct_fields__
"""False for releases before kernel version 8."""
TRAINS_OPEN_ROWS = "open_fractions" in InputSummary.__struct_fields__
WINDOW_SECONDS = 604_800
MAX_REPLICA_PARAMETER_COUNT = 100_000_000
"""Working sets give the same bits in less memory."""
RATE_NAMES = ("linear", "factor", "dense")


class Trial(NamedTuple):
    truth: str = "streams"
    row_count: int = 32_000_000
    seed: int = 0
    """Of the truth, the rows and the training."""
    training_seed: int | None = None
    """Replaces it in the training only, which shows the noise of a comparison."""
    type: str | None = None
    """The default is `deepfm` with two heads, or `fm` for a truth with one label."""
    deadline_seconds: float = 300
    has_row_rates: bool = True
    """If false, all negative rows have the same sampling rate."""
    linear_scale: float = 1
    factor_scale: float = 1
    dense_scale: float = 1
    """Each scale multiplies the default of a learning rate."""


def create_data_config(source: Source, label_count: int) -> DataConfig:
    field_count = source.draw_hashes(0, 1).shape[1]
    keys = {"train": (), "numeric_field_count": 0, "categorical_field_count": field_count}
    if source.read_rows(0, 1, 1).times is not None:  # As with events, all labels are complete.
        keys["label_delay_seconds"] = 0
    if label_count > 1:
        keys |= {"label": ("clicked", "converted"), "conditional_labels": {"converted": "clicked"}}
    return DataConfig(**keys)


def apply_conditions(batch: RowBatch, data: DataConfig) -> RowBatch:
    return batch if batch.label_flags is None else finish_labels(batch, data, None)


def read_rows(source: Source, data: DataConfig, start: int, end: int) -> RowBatch:
    rows = source.read_rows(start, end, len(data.label_names))
    if TRAINS_OPEN_ROWS and rows.label_flags is not None:
        rows = add_intervals(source, data, rows, start)
    return apply_conditions(rows, data)


def add_intervals(source: Source, data: DataConfig, rows: RowBatch, start: int) -> RowBatch:
    """Like the join, with the cutoff at the time 0."""
    from scatterfit.data.labels.intervals import add_label_intervals

    def read_delays(indices):
        return 1e6 * WINDOW_SECONDS * source.draw_delays(start + indices, rows.hashes[indices])

    clicked = np.flatnonzero(rows.labels)
    times = np.zeros(rows.row_count)
    times[clicked] = -1e6 * WINDOW_SECONDS * source.compute_ages(start + clicked)
    events = EventsConfig(input=(), key="id", time="time", window_seconds=(0, WINDOW_SECONDS))
    config = replace(data, events={"converted": events})
    timed_rows = dataclasses.replace(rows, times=times)
    file = InputFile("", 0)
    timed_rows = add_label_intervals(timed_rows, config, "converted", file, (0, ()), read_delays)
    return dataclasses.replace(timed_rows, times=rows.times)


def summarize_source(source: Source, data: DataConfig, has_row_rates: bool):
    """Return what the client's inspection would learn."""
    starts = np.arange(SAMPLE_PART_COUNT) * (source.row_count // SAMPLE_PART_COUNT)
    parts = [read_rows(source, data, start, start + SAMPLE_PART_ROW_COUNT) for start in starts]
    rows = concatenate_batches(parts)
    sample = RowSample(0, 0, source.row_count / rows.row_count, rows, 0, False)
    summary = replace(
        summarize_samples([sample], get_columns(data)),
        conditional_label_indices=tuple(range(1, len(data.label_names))),
        overlap=measure_overlap(subsample_rows(rows)),
        has_version_7_evaluation=True,
    )
    if not SAMPLES_IN_READER:
        return summary
    from scatterfit.data.negatives.rate_fitting import fit_rate_model

    if TRAINS_OPEN_ROWS and summary.heads:
        from scatterfit.data.sampling.summary import add_open_rows

        summary = add_open_rows(summary, [sample], [1])
    rate_model = fit_rate_model([rows], range(summary.field_count)) if has_row_rates else None
    return replace(summary, has_version_8_merges=True, rate_model=rate_model)


def sample_task(batches, training, summary, splitter) -> Iterator[RowBatch]:
    """Like `TrainingReader`, for decoded rows. The splitter must see them before the sampler."""
    from scatterfit.data.holdout.set_aside import EncodedSetAside
    from scatterfit.data.negatives.sampler import NegativeSampler

    rows = None
    for rows in NegativeSampler(training, summary).sample_batches(splitter.split_batches(batches)):
        yield rows
    if rows is not None:
        yield dataclasses.replace(rows, observations=(EncodedSetAside(splitter.encode_rows()),))


def resolve_job(trial: Trial, model_type: str, keys: dict[str, Any], summary):
    """The planner assumes the files of the full-size job with as many labels."""
    checkout = Path(scatterfit.__file__).parents[2]
    descriptions = runpy.run_path(str(checkout / "benchmarks" / "full_size_jobs.py"))
    describe = descriptions["describe_fortnight" if summary.heads else "describe_calder"]
    inputs = describe(trial.row_count / describe().train.summary.row_count)
    train = replace(inputs.train, summary=summary)
    parameter_count = max(MIN_PARAMETER_COUNT, trial.row_count // ROWS_PER_PARAMETER)
    tables = {
        "data": {"train": "logs"},
        "model": {"type": model_type, "parameter_count": parameter_count},
        "limits": {"deadline_seconds": trial.deadline_seconds},
    }

    def resolve_keys(keys):
        return resolve_computation(load_job(tables | {"training": keys}), train, inputs.join)

    keys = {"seed": trial.seed if trial.training_seed is None else trial.training_seed} | keys
    defaults = resolve_keys(keys).training
    for name in RATE_NAMES:
        if (scale := getattr(trial, f"{name}_scale")) != 1:
            keys[f"{name}_learning_rate"] = scale * getattr(defaults, f"{name}_learning_rate")
    return resolve_keys(keys)


def score_logits(logits, true_logits, weights) -> dict[str, float]:
    """Losses are expected values in millinats. The constant is the rate of these rows."""
    probabilities = compute_sigmoid(true_logits)
    rate = np.average(probabilities, weights=weights)

    def compute_loss(values) -> float:
        return 1000 * np.average(np.logaddexp(0, values) - probabilities * values, weights=weights)

    return {
        "excess_loss": compute_loss(logits) - compute_loss(true_logits),
        "improvement": compute_loss(np.log(rate / (1 - rate))) - compute_loss(logits),
        "calibration": np.average(compute_sigmoid(logits), weights=weights) / rate,
    }


def score_head(source: Source, holdout: Holdout, label_index: int, logits) -> dict[str, Any]:
    """Conversions are scored on the expected clicks."""
    true_logits = holdout.logits[label_index]
    weights = compute_sigmoid(holdout.logits[0]) if label_index else np.ones(len(logits))
    shares = weights * compute_sigmoid(true_logits)
    shares /= shares.sum()
    segments = {}
    for field in source.segment_fields:
        values, indices = np.unique(holdout.hashes[:, field], return_inverse=True)
        for index in np.flatnonzero(np.bincount(indices, shares) >= MIN_SEGMENT_SHARE):
            rows = indices == index
            scores = score_logits(logits[rows], true_logits[rows], weights[rows])
            segments[f"{field}={values[index]}"] = scores
    return score_logits(logits, true_logits, weights) | {"segments": segments}


def run_trial(directory: Path, settings: dict[str, Any], thread_count: int) -> dict[str, Any]:
    keys = {key: value for key, value in settings.items() if key not in Trial._fields}
    trial = Trial(**{key: settings[key] for key in settings.keys() - keys.keys()})
    source = SOURCES[trial.truth](trial.truth, trial.row_count, trial.seed)
    source.load_labels(directory)
    model_type = trial.type or ("deepfm" if source.label_count > 1 else "fm")
    data = create_data_config(source, source.label_count if model_type == "deepfm" else 1)
    summary = summarize_source(source, data, trial.has_row_rates)
    job = resolve_job(trial, model_type, keys, summary)
    training = job.training
    job_holdout = source.create_job_holdout(len(data.label_names))

    plan = plan_set_aside(data, training, summary, get_columns(data).record_size, False)

    def read_task(round_index: int, shard_index: int) -> Iterator[RowBatch]:
        interval = get_shard_interval(training, round_index, shard_index)
        start, end = (int(bound * source.row_count) for bound in interval)
        for first in range(start, end, BATCH_ROW_COUNT):
            rows = read_rows(source, data, first, min(first + BATCH_ROW_COUNT, end))
            yield dataclasses.replace(rows, positions=first + np.arange(rows.row_count))

    def read_round(round_index: int, shard_index: int) -> Iterator[RowBatch]:
        batches = read_task(round_index, shard_index)
        if not SAMPLES_IN_READER or training.negative_sampling_rate == 1:
            return (dataclasses.replace(rows, positions=None) for rows in batches)
        splitter = RowSplitter(plan, data, shard_index, (), round_index)
        return sample_task(batches, training, summary, splitter)

    def read_holdout(interval) -> Iterator[RowBatch]:
        if job_holdout is not None:
            bounds = (int(bound * job_holdout.row_count) for bound in interval)
            yield apply_conditions(select_rows(job_holdout, slice(*bounds)), data)

    start_time = time.process_time()
    grid = create_grid(training.shard_count, get_max_one_level_shard_count(model_type))
    model = create_model(job.model, training, summary, grid)
    has_working_sets = job.model.parameter_count > MAX_REPLICA_PARAMETER_COUNT
    arguments = model, training, grid, read_round, read_holdout, thread_count, data, plan
    result = run_rounds(*arguments, has_working_sets=has_working_sets)
    seconds = time.process_time() - start_time
    holdout = source.create_holdout()
    labels = np.zeros(len(holdout.hashes), np.float32)
    heads = []
    for index, offset in enumerate(result.intercept.offsets):
        rows = RowBatch(labels, holdout.hashes, label_index=index)
        version = result.replica.create_working_set([rows]) if has_working_sets else result.replica
        logits = np.float64(version.learner.compute_logits(rows)) + offset
        heads.append(score_head(source, holdout, index, logits))
    return {
        "shard_count": training.shard_count,
        "round_count": training.round_count,
        "negative_sampling_rate": training.negative_sampling_rate,
        "cpu_seconds": round(seconds),
        "intercept": result.intercept.format_outcome(),
        "heads": heads,
    }


if __name__ == "__main__":
    threads = int(sys.argv[3]) if len(sys.argv) > 3 else 1
    print(json.dumps(run_trial(Path(sys.argv[1]), json.loads(sys.argv[2]), threads)))
