"""Generated workloads, and the product's computation on them without any file."""

import functools
import math
from typing import NamedTuple

import numpy as np

from scatterfit.config.data import DataConfig
from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.rows import Columns, InputSummary
from scatterfit.core.schedule import get_shard_interval
from scatterfit.data.formats.delimited.criteo import parse_lines
from scatterfit.errors import ModelError
from scatterfit.models.factory import create_model
from scatterfit.models.interface.defaults import resolve_model
from scatterfit.reference import run_rounds
from scatterfit.synthetic.rows import compute_true_probabilities, generate_text
from scatterfit.synthetic.workload import Workload

BATCH_ROW_COUNT = 16_000
HOLDOUT_ROW_COUNT = 2_000_000
EXPECTATION_ROW_COUNT = 400_000


def define_workload(seed, numeric_count, categorical_count, click_rate, **settings):
    return Workload(
        seed=seed,
        numeric_field_count=numeric_count,
        categorical_field_count=categorical_count,
        click_rate=click_rate,
        **settings,
    )


TUNING_WORKLOADS = {
    "base": define_workload(1, 13, 26, 0.034),
    "few": define_workload(2, 2, 6, 0.2),
    "rare": define_workload(3, 6, 14, 0.002),
    "drift": define_workload(4, 8, 16, 0.05, drift=0.6),
    "campaign": define_workload(5, 5, 15, 0.03, row_order="campaign"),
    "correlated": define_workload(6, 10, 30, 0.25, correlation=1.0, skew=1.4),
    "flat": define_workload(7, 4, 12, 0.1, correlation=0.3, skew=0.7),
}
"""The defaults were chosen on these."""
REPORT_WORKLOADS = {
    "criteo-like": define_workload(301, 13, 26, 0.034),
    "five-fields": define_workload(302, 1, 4, 0.25, skew=1.0),
    "rare-clicks": define_workload(303, 10, 20, 0.001, skew=1.2),
    "full-drift": define_workload(304, 4, 10, 0.08, drift=1.0),
    "by-campaign": define_workload(305, 10, 22, 0.015, row_order="campaign", drift=0.2),
    "forty-fields": define_workload(306, 5, 35, 0.12, correlation=0.95, skew=1.3),
    "low-skew": define_workload(307, 0, 12, 0.04, correlation=0.5, skew=0.8),
}
"""These were first generated after the defaults were fixed."""
WORKLOADS = TUNING_WORKLOADS | REPORT_WORKLOADS


def draw_log_uniform(generator, low, high):
    return math.exp(generator.uniform(math.log(low), math.log(high)))


def draw_workload(generator, seed):
    """Return a workload from the whole range of each setting. Half of them drift."""
    field_count = generator.randint(5, 40)
    numeric_count = generator.randint(0, field_count // 2)
    return define_workload(
        seed,
        numeric_count,
        field_count - numeric_count,
        click_rate=round(draw_log_uniform(generator, 0.001, 0.25), 4),
        skew=round(generator.uniform(0, 2), 2),
        correlation=round(generator.random(), 2),
        drift=round(generator.choice([0, generator.random()]), 2),
        row_order=generator.choice(["time", "time", "campaign"]),
    )


class Result(NamedTuple):
    improvement: float
    """The base rate's log loss minus the model's. Minus infinity if the guard failed the run."""
    expected_improvement: float
    """The same, averaged over the labels that the true probabilities could draw."""
    calibration: float
    """The mean prediction over the mean true probability, which has no label noise."""
    log_loss: float
    training: TrainingConfig


def generate_batches(workload, rows, row_count, is_holdout=False):
    columns = Columns(workload.field_count, workload.numeric_field_count)
    for start in rows[::BATCH_ROW_COUNT]:
        count = min(BATCH_ROW_COUNT, rows.stop - start)
        yield parse_lines(generate_text(workload, start, count, row_count, is_holdout), columns)


def create_reader(workload, row_count, is_holdout):
    def read_interval(interval):
        rows = range(*(math.ceil(position * row_count) for position in interval))
        return generate_batches(workload, rows, row_count, is_holdout)

    return read_interval


def create_round_reader(read_interval, training):
    """Return a reader of a round index and a shard index, as `run_rounds` takes it."""
    return lambda *indices: read_interval(get_shard_interval(training, *indices))


@functools.cache
def describe_holdout(workload, row_count):
    """Return the base rate's log loss, and the click rate over the mean true probability."""
    batches = generate_batches(workload, range(row_count), row_count, True)
    rate = sum(int(batch.labels.sum()) for batch in batches) / row_count
    base_rate = workload.click_rate
    loss = -rate * math.log(base_rate) - (1 - rate) * math.log(1 - base_rate)
    return loss, rate / compute_true_probabilities(workload, 0, row_count, row_count, True).mean()


def measure_expected_improvement(workload, replica, count):
    bias = float(replica.learner.export_tensors()["bias"][0])
    batches = generate_batches(workload, range(count), count, True)
    logits = np.concatenate([replica.learner.compute_logits(batch) for batch in batches])
    probabilities = compute_true_probabilities(workload, 0, count, count, True)
    logits = logits.astype(float)
    return np.mean(
        np.logaddexp(0, bias) - np.logaddexp(0, logits) + probabilities * (logits - bias)
    )


def train_model(
    workload, row_count, thread_count=1, model=None, holdout_count=HOLDOUT_ROW_COUNT, **training
):
    """Train with the defaults, except for `model` and the keys of `training`."""
    summary = InputSummary(
        field_count=workload.field_count,
        numeric_count=workload.numeric_field_count,
        row_count=row_count,
        positive_rate=workload.click_rate,
    )
    model, training = resolve_model(model or ModelConfig(), TrainingConfig(**training), summary)
    grid = create_grid(training.shard_count)
    instance = create_model(model, training, summary, grid)
    readers = (
        create_round_reader(create_reader(workload, row_count, False), training),
        create_reader(workload, holdout_count, True),
    )
    try:
        result = run_rounds(instance, training, grid, *readers, thread_count, DataConfig(train=()))
    except ModelError:
        return Result(-math.inf, -math.inf, math.nan, math.inf, training)
    base_loss, rate_ratio = describe_holdout(workload, holdout_count)
    loss = result.metrics.log_loss
    calibration = result.metrics.calibration or math.nan
    expected = measure_expected_improvement(
        workload, result.replica, min(holdout_count, EXPECTATION_ROW_COUNT)
    )
    return Result(
        base_loss - loss, float(expected), float(calibration * rate_ratio), loss, training
    )
