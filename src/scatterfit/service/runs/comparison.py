"""Scores a candidate and the incumbent on the same rows of the candidate's holdout."""

import asyncio
from typing import NamedTuple

import msgspec
import numpy as np

from scatterfit.config.job import Job
from scatterfit.core.concurrency import ThreadBridge
from scatterfit.core.metrics import Metrics
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import select_rows
from scatterfit.data.dataset import describe_files
from scatterfit.errors import IncomparableModelsError, ObjectMissingError
from scatterfit.models.evaluation.intercept import solve_holdout_offset
from scatterfit.models.evaluation.logit_sums import sum_totals
from scatterfit.models.evaluation.metrics import derive_metrics
from scatterfit.models.families.pytorch.user_code import check_comparable_sources
from scatterfit.models.interface.composite import get_intercept_learner
from scatterfit.models.interface.family import get_row_options
from scatterfit.nightly.chain_storage import read_chain
from scatterfit.nightly.comparison_config import combine_configs, get_feature_keys
from scatterfit.nightly.comparison_rows import sample_same_rows
from scatterfit.nightly.gate import Comparison, estimate_ratio_error, exceeds_loss_ratio
from scatterfit.nightly.incumbent_rows import IncumbentRows
from scatterfit.protocol.inputs import Inputs, StoreFileSource
from scatterfit.protocol.outcome import read_evaluation
from scatterfit.protocol.run import Run
from scatterfit.service.runs.export import load_final_replica
from scatterfit.service.runs.replicas import create_run_model

GROUP_COUNT = 16
"""The variation between this many groups of rows gives the standard error of a loss ratio."""


class _Scores(NamedTuple):
    metrics: Metrics
    refitted_loss: float | None
    """The log loss at the best intercept, if the model has one."""
    group_losses: list[float | None]


async def compare_runs(candidate: Run, incumbent: Run) -> Comparison:
    """Score each model with its own features. Raises if the holdout cannot supply them."""
    job = candidate.spec.job
    check_comparable_sources(job.model, incumbent.spec.job.model)
    inputs = msgspec.json.decode(candidate.spec.inputs, type=Inputs)
    holdout = inputs.train if job.data.holdout_fraction else inputs.holdout
    if holdout is None or (job.data.holdout_fraction and candidate.spec.set_aside is None):
        raise ObjectMissingError(f"run {candidate.spec.run_id} has no stored rows of its holdout")
    feature_sets = [(holdout.config, holdout.options)]
    other_job = incumbent.spec.job
    if not _has_same_features(job, other_job):
        config = combine_configs(holdout.config, other_job.data)
        feature_sets.append((config, get_row_options(other_job.model)))
    trained = IncumbentRows(await read_chain(incumbent), incumbent.spec, job.data, holdout)
    with ThreadBridge() as bridge:
        source = StoreFileSource(candidate.client, bridge, candidate.keys)
        samples, has_trained_rows = await asyncio.to_thread(
            sample_same_rows, holdout, feature_sets, source, trained
        )
    new = await _evaluate_run(candidate, samples[0])
    old = await _evaluate_run(incumbent, samples[-1])
    ratio = None
    if new.refitted_loss and old.refitted_loss:
        ratio = new.refitted_loss / old.refitted_loss
    standard_error = estimate_ratio_error(new.group_losses, old.group_losses)
    exact_metrics = (await read_evaluation(candidate)).metrics
    old_metrics = _extrapolate_calibration(old.metrics, new.metrics, exact_metrics)
    comparison = Comparison(new.metrics, old_metrics, ratio, standard_error)
    # Trained rows favor the incumbent, so a candidate that passes would pass on other rows too.
    if has_trained_rows and job.registry and exceeds_loss_ratio(job.registry, comparison):
        raise IncomparableModelsError(
            f"that model has trained on this run's holdout ({describe_files(holdout.files)}); "
            "select newer rows with data.holdout or data.holdout_range"
        )
    return comparison


def _extrapolate_calibration(incumbent: Metrics, sampled: Metrics, exact: Metrics) -> Metrics:
    """Remove the error of the sample's click rate, which the candidate's two metrics show."""
    if not (incumbent.calibration and sampled.calibration and exact.calibration):
        return incumbent
    calibration = incumbent.calibration * (exact.calibration / sampled.calibration)
    return msgspec.structs.replace(incumbent, calibration=calibration)


def _has_same_features(job: Job, other: Job) -> bool:
    has_same_options = get_row_options(job.model) == get_row_options(other.model)
    return has_same_options and get_feature_keys(job.data) == get_feature_keys(other.data)


async def _evaluate_run(run: Run, batches: list[RowBatch]) -> _Scores:
    replica = await load_final_replica(run)
    sums = [
        replica.evaluate_shard(
            select_rows(batch, np.arange(batch.row_count) % GROUP_COUNT == index)
            for batch in batches
        )
        for index in range(GROUP_COUNT)
    ]
    if get_intercept_learner(replica) is None:
        model = create_run_model(run)
        losses = [model.compute_metrics([part]).log_loss for part in sums]
        return _Scores(model.compute_metrics(sums), None, losses)
    totals = sum_totals(sums)
    intercept = (await read_evaluation(run)).intercept
    metrics = derive_metrics(totals.shift_logits(intercept.offset if intercept else 0))
    offset = solve_holdout_offset(totals)
    refitted_loss, *losses = (
        derive_metrics(part.shift_logits(offset)).log_loss
        for part in (totals, *(sum_totals([part]) for part in sums))
    )
    return _Scores(metrics, refitted_loss, losses)
