"""Scores a candidate and the incumbent on the same rows of the candidate's holdout."""

import asyncio

import msgspec

from scatterfit.config.job import Job
from scatterfit.core.concurrency import ThreadBridge
from scatterfit.core.metrics import Metrics
from scatterfit.data.dataset import describe_files
from scatterfit.errors import IncomparableModelsError, ObjectMissingError
from scatterfit.models.families.pytorch.user_code import check_comparable_sources
from scatterfit.models.interface.family import get_row_options
from scatterfit.nightly.chain_storage import read_chain
from scatterfit.nightly.comparison_config import combine_configs, get_feature_keys
from scatterfit.nightly.comparison_rows import sample_same_rows
from scatterfit.nightly.gate import Comparison, estimate_ratio_error, exceeds_loss_ratio
from scatterfit.nightly.incumbent_rows import IncumbentRows
from scatterfit.protocol.inputs import Inputs, StoreFileSource
from scatterfit.protocol.join import open_joined_source
from scatterfit.protocol.outcome import read_evaluation
from scatterfit.protocol.run import Run
from scatterfit.service.runs.scoring import score_run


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
        files = StoreFileSource(candidate.client, bridge, candidate.keys)
        source = await open_joined_source(candidate, files, bridge)
        samples, has_trained_rows = await asyncio.to_thread(
            sample_same_rows, holdout, feature_sets, source, trained
        )
    new = await score_run(candidate, samples[0])
    old = await score_run(incumbent, samples[-1])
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
