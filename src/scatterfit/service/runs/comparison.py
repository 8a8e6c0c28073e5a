"""Scores a candidate and the incumbent on the same rows of the candidate's holdout."""

import asyncio
from collections.abc import Sequence
from dataclasses import replace

import msgspec

from scatterfit.config.job import Job
from scatterfit.core.concurrency import ThreadBridge
from scatterfit.core.metrics import Metrics
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import select_rows
from scatterfit.data.dataset import describe_files
from scatterfit.data.labels.flags import select_head
from scatterfit.data.row_sampling import draw_row_indices
from scatterfit.errors import IncomparableModelsError, ObjectMissingError
from scatterfit.models.families.pytorch.user_code import check_comparable_sources
from scatterfit.models.interface.family import get_row_options
from scatterfit.nightly.chain_storage import read_chain
from scatterfit.nightly.comparison_config import (
    check_lookup_definitions,
    combine_configs,
    get_feature_keys,
)
from scatterfit.nightly.comparison_rows import sample_same_rows
from scatterfit.nightly.gate import Comparison, estimate_ratio_error, exceeds_loss_ratio
from scatterfit.nightly.incumbent_rows import IncumbentRows
from scatterfit.protocol.inputs import Inputs, StoreFileSource
from scatterfit.protocol.join import open_joined_source
from scatterfit.protocol.lookups import open_broadcast_source, open_exchanged_source
from scatterfit.protocol.outcome import read_evaluation
from scatterfit.protocol.run import Run
from scatterfit.service.runs.scoring import Scores, has_oversized_working_set, score_run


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
    check_lookup_definitions(job.data, other_job.data)
    if not _has_same_features(job, other_job):
        config = combine_configs(holdout.config, other_job.data)
        feature_sets.append((config, get_row_options(other_job.model)))
    trained = IncumbentRows(await read_chain(incumbent), incumbent.spec, job.data, holdout)
    with ThreadBridge() as bridge:
        files = StoreFileSource(candidate.client, bridge, candidate.keys)
        source = await open_joined_source(candidate, open_broadcast_source(inputs, files), bridge)
        source = await open_exchanged_source(candidate, source, bridge)
        samples, has_trained_rows = await asyncio.to_thread(
            sample_same_rows, holdout, feature_sets, source, trained
        )
    samples = _limit_samples(candidate, incumbent, samples)
    indices = _match_labels(job.data.label_names, other_job.data.label_names)
    new = await score_run(candidate, [select_head(b, i) for i in indices for b in samples[0]])
    old_rows = [
        replace(select_head(batch, index), label_index=old_index)
        for index, old_index in indices.items()
        for batch in samples[-1]
    ]
    old = await score_run(incumbent, old_rows)
    comparisons = [
        _compare_scores(new[index], old[indices[index]], head.metrics) if index in indices else None
        for index, head in enumerate((await read_evaluation(candidate)).heads)
    ]
    scored = (item for item in comparisons if item and item.candidate.log_loss is not None)
    # Trained rows favor the incumbent, so a candidate that passes would pass on other rows too.
    if (
        has_trained_rows
        and job.registry
        and any(exceeds_loss_ratio(job.registry, c) for c in scored)
    ):
        raise IncomparableModelsError(
            f"that model has trained on this run's holdout ({describe_files(holdout.files)}); "
            "select newer rows with data.holdout or data.holdout_range"
        )
    first, *others = comparisons
    assert first is not None
    return first._replace(further_labels=tuple(others))


def _limit_samples(
    candidate: Run, incumbent: Run, samples: list[list[RowBatch]]
) -> list[list[RowBatch]]:
    """Halve the rows of both models alike until the table rows that they use fit into memory."""
    while any(map(has_oversized_working_set, (candidate, incumbent), (samples[0], samples[-1]))):
        samples = [list(map(_halve_rows, batches)) for batches in samples]
    return samples


def _halve_rows(batch: RowBatch) -> RowBatch:
    return select_rows(batch, draw_row_indices(batch.row_count, batch.row_count // 2))


def _match_labels(names: Sequence[str], incumbent_names: Sequence[str]) -> dict[int, int]:
    """Return the incumbent's index of each label that it has. The first may have been renamed."""
    indices = {i: incumbent_names.index(n) for i, n in enumerate(names) if n in incumbent_names}
    if 0 not in indices and incumbent_names[0] in names:
        raise IncomparableModelsError(f"that model does not predict the label {names[0]!r}")
    return {0: 0} | indices


def _compare_scores(new: Scores, old: Scores, exact_metrics: Metrics) -> Comparison:
    ratio = None
    if new.refitted_loss and old.refitted_loss:
        ratio = new.refitted_loss / old.refitted_loss
    standard_error = estimate_ratio_error(new.group_losses, old.group_losses)
    old_metrics = _extrapolate_calibration(old.metrics, new.metrics, exact_metrics)
    new_metrics = _extrapolate_calibration(new.metrics, new.metrics, exact_metrics)
    loss = new.metrics.log_loss
    share = min(1.0, new.refitted_loss / loss) if new.refitted_loss and loss else 1.0
    return Comparison(new_metrics, old_metrics, ratio, standard_error, refitted_loss_share=share)


def _extrapolate_calibration(incumbent: Metrics, sampled: Metrics, exact: Metrics) -> Metrics:
    """Remove the error of the sample's click rate, which the candidate's two metrics show."""
    if not (incumbent.calibration and sampled.calibration and exact.calibration):
        return incumbent
    calibration = incumbent.calibration * (exact.calibration / sampled.calibration)
    return msgspec.structs.replace(incumbent, calibration=calibration)


def _has_same_features(job: Job, other: Job) -> bool:
    has_same_options = get_row_options(job.model) == get_row_options(other.model)
    return has_same_options and get_feature_keys(job.data) == get_feature_keys(other.data)
