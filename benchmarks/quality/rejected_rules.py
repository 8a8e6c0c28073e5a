"""Retained improvement of the rejected merge rules, in float32 and with equal rounds.

    python -m benchmarks.quality.rejected_rules base [--shard-count 32] [--round-count 12]

In all of them, each shard runs the sequential learner on the log loss.
"""

import argparse
import json
import math

import numpy as np

from benchmarks.quality import workloads
from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.rows import InputSummary
from scatterfit.core.schedule import get_shard_interval
from scatterfit.errors import ModelError
from scatterfit.kernels.arrays import allocate_rows
from scatterfit.models.evaluation.metrics import combine_evaluations, evaluate_logits
from scatterfit.models.families.fm import undo_log
from scatterfit.models.families.fm.initialization import initialize_values
from scatterfit.models.families.fm.logits import compute_logits
from scatterfit.models.families.fm.shape import FM_SHAPE
from scatterfit.models.families.fm.step_sizes import derive_step_settings
from scatterfit.models.families.fm.training import train_batch
from scatterfit.models.interface.defaults import resolve_model

MOMENTA = {"mean": 0.0, "momentum": 0.8, "saturation": 0.5}
COLUMN_GROUPS = [0, 1, 1, 1, 1, 1, 1, 1, 0, 1]
MODEL = ModelConfig(parameter_count=8_000_000)


def train_shard(table, batches, settings, collinearity, totals):
    """Add the shard's changes, progress and coverage to `totals`."""
    log = undo_log.create_undo_log(table, FM_SHAPE)
    for batch in batches:
        train_batch(table, FM_SHAPE, batch, settings, 0, log)
    undo_log.flush_undo_log(log)
    touched = undo_log.list_touched_hash_buckets(log, range(len(table)))
    old, new, _ = undo_log.undo_changes(table, FM_SHAPE, log, touched)
    scales, offsets = np.array([settings.linear, settings.factor]).T
    start, end = (np.sqrt(scales * values[:, 8:] + offsets) for values in (old, new))
    progress = 2 * (end - start) / scales
    totals[touched] += np.hstack([new - old, progress, -np.expm1(-collinearity * progress)])


def measure_improvement(rule, workload, shard_count, round_count, row_count):
    summary = InputSummary(workload.field_count, 0, row_count, workload.click_rate)
    _, sequential = resolve_model(MODEL, TrainingConfig(shard_count=1), summary)
    settings = derive_step_settings(sequential, summary)
    collinearity = 1.5 * workload.field_count
    table = allocate_rows(MODEL.parameter_count // 8, FM_SHAPE.column_count)
    initialize_values(table, range(len(table)), FM_SHAPE, 0)
    velocity = np.zeros((len(table), 8))
    read = workloads.create_reader(workload, row_count, False)
    training = TrainingConfig(shard_count=shard_count, round_count=round_count)
    for round_index in range(1, round_count + 1):
        totals = np.zeros((len(table), 14))
        scale = 1 / shard_count
        for shard_index in range(shard_count):
            batches = read(get_shard_interval(training, round_index, shard_index))
            train_shard(table, batches, settings, collinearity, totals)
        if rule == "saturation":
            scale = -np.expm1(-collinearity * totals[:, 10:12]) / (totals[:, 12:] + 1e-30)
            scale = np.minimum(scale, min(1, max(0.05, 8 / shard_count)))[:, COLUMN_GROUPS]
        update = scale * totals[:, :10]
        velocity = MOMENTA[rule] * velocity + update[:, :8]
        update[:, :8] += MOMENTA[rule] * velocity
        table[:, :10] += update
    count = workloads.HOLDOUT_ROW_COUNT
    evaluation = evaluate_logits(
        (compute_logits(table, FM_SHAPE, settings.bias, batch), batch)
        for batch in workloads.generate_batches(workload, range(count), count, True)
    )
    base_loss, _ = workloads.describe_holdout(workload, count)
    return base_loss - combine_evaluations([evaluation]).log_loss


def compare_rules(workload, shard_count, round_count):
    row_count = 100_000 * shard_count
    sequential, default = (
        workloads.train_model(workload, row_count, 1, MODEL, shard_count=n, round_count=round_count)
        for n in (1, shard_count)
    )
    improvements = {"default": default.improvement}
    for rule in MOMENTA:
        try:
            improvement = measure_improvement(rule, workload, shard_count, round_count, row_count)
        except ModelError:
            improvement = -math.inf
        improvements[rule] = improvement
    return {
        rule: round(100 * value / sequential.improvement, 1) for rule, value in improvements.items()
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=workloads.WORKLOADS)
    parser.add_argument("--shard-count", type=int, default=32)
    parser.add_argument("--round-count", type=int, default=12)
    arguments = parser.parse_args()
    workload = workloads.WORKLOADS[arguments.workload]
    print(json.dumps(compare_rules(workload, arguments.shard_count, arguments.round_count)))
