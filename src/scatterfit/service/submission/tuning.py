"""Tunes the settings that a job leaves open, on a sample of its training rows."""

import dataclasses
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from typing import NamedTuple

from msgspec.structs import replace

from scatterfit.config.job import Job
from scatterfit.config.model import TrainingConfig, TunedHead, TunedSettings
from scatterfit.core.concurrency import get_core_count
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.data.dataset import Dataset
from scatterfit.data.features.columns import get_features
from scatterfit.data.inspection.added_crosses import add_crosses
from scatterfit.data.inspection.files import Inspection
from scatterfit.data.inspection.training_sample import read_training_sample
from scatterfit.data.labels.flags import select_head
from scatterfit.data.sampling.sample_scales import RowSample
from scatterfit.data.sampling.summary import summarize_samples
from scatterfit.data.schema import fold_name
from scatterfit.models.families.deepfm.settings import limit_head_sampling
from scatterfit.models.interface.defaults import add_count_epochs
from scatterfit.models.tuning.counts import create_count_trials
from scatterfit.models.tuning.search import SearchSpace, search_count_settings, search_head_settings
from scatterfit.models.tuning.trials import Candidate, Trials
from scatterfit.protocol.inputs import Inputs
from scatterfit.service.submission.compilation import wait_for_compilation

TUNED_TYPES = ("fm", "linear", "deepfm")
MIN_ROW_COUNT = 20_000
MIN_REDUCTION_ROW_COUNT = 1000
"""Between these row counts, trials can only reduce the learning rates."""
ROW_OVERHEAD = 4
"""The work of a row is its number of values plus this."""
MIN_SAMPLE_WORK = 10_000_000
MAX_SAMPLE_WORK = 24_000_000
MAX_COUNT_WORK = 4 * MAX_SAMPLE_WORK
"""Of all epochs of one trial on counts."""
SAMPLE_FRACTION = 1 / 40
"""Between those limits, the sample has this fraction of the rows."""
MIN_SAMPLE_FRACTION = 1 / 500
"""A smaller sample says too little about the whole input, which then keeps the defaults."""
MIN_REPRESENTATIVE_FRACTION = 1 / 8
MIN_COMPLETE_FRACTION = 3 / 4
"""Factors and epochs depend on the amount of data, so these fractions limit what is tuned."""
MIN_CROSS_SHARE = 0.002
MIN_EXTRAPOLATED_CROSS_SHARE = 0.005
"""On a large input, a cross costs money, and the factors learn more than they do on the sample."""
LINEAR_SCALES = (0.5, 1, 2, 4, 8, 16)
FACTOR_SCALES = (0.25, 0.5, 1, 2, 4, 8)
REDUCTIONS = (1 / 2, 1 / 4, 1 / 8, 1 / 16)
MAX_NETWORK_SCALE = 2
"""The steps of `deepfm` are not implicit, so a higher rate can pass a trial and then diverge."""
EPOCH_COUNTS = (1, 2, 4, 8)
MAX_IMITATED_EPOCH_COUNT = 4
"""Of the epochs that a job sets itself, a trial runs this many."""
MAX_THREAD_COUNT = 4
"""Each has a table of up to 100 MB, also in the function that submits a scheduled job."""


class _HeadSample(NamedTuple):
    """The arguments of one head's trials, as in a job that has only its label."""

    training: TrainingConfig
    summary: InputSummary
    rows: RowBatch


def tune_inputs(job: Job, inputs: Inputs, inspection: Inspection) -> Inputs:
    """Return `inputs` with `tuned` and the tuned crosses. Each head has trials of its own."""
    summary = inputs.train.summary
    count_job = add_count_epochs(job, summary)
    epoch_count = count_job.training.epoch_count or 1
    row_count = _choose_count_sample_size(count_job, inputs.train)
    if row_count == summary.row_count and inputs.train.is_exact:
        inputs = _tune_counts(job, epoch_count, inputs, inspection, row_count)
        return _limit_count_epochs(inputs, inputs.tuned)
    tuned = None
    if row_count and not job.training.epoch_count:
        tuned = _tune_counts(job, epoch_count, inputs, inspection, row_count).tuned
    if tuned and tuned.epoch_count:
        count_job = replace(job, training=replace(job.training, epoch_count=tuned.epoch_count))
    return _limit_count_epochs(_tune_rows(count_job, inputs, inspection), tuned)


def _limit_count_epochs(inputs: Inputs, counts: TunedSettings | None) -> Inputs:
    """Record the epochs of `counts`, if its trials have chosen fewer for any head."""
    if counts is None or counts.epoch_count is None:
        return inputs
    tuned = inputs.tuned or TunedSettings(row_count=counts.row_count)
    pairs = zip(tuned.heads or counts.heads, counts.heads, strict=True)
    heads = tuple(replace(head, epoch_count=limit.epoch_count) for head, limit in pairs)
    tuned = replace(tuned, max_count_epoch_count=counts.epoch_count, heads=heads)
    return replace(inputs, tuned=tuned)


def _tune_rows(job: Job, inputs: Inputs, inspection: Inspection) -> Inputs:
    train = inputs.train
    row_count = _choose_sample_size(train.summary)
    if not job.training.tune or _define_space(job, train, row_count) is None:
        return inputs
    rows = read_training_sample(train, inspection, row_count)
    if (space := _define_space(job, train, rows.row_count)) is None:
        return inputs
    heads = {}
    for index, (training, summary, head_rows) in enumerate(_split_sample(job, train, rows)):
        head_space = space if head_rows.row_count >= MIN_ROW_COUNT else _keep_reductions(space)
        if head_space is None or head_rows.row_count < MIN_REDUCTION_ROW_COUNT:
            continue
        if not 0 < summary.positive_rate < 1:
            continue
        if train.order.interleaves_labels and not train.is_exact:
            # A sample of sorted labels has any rate. A wrong bias would favor high learning rates.
            samples = [RowSample(0, 0, 1, head_rows, 0, is_probe=False)]
            sampled = summarize_samples(samples, train.columns._replace(label_count=1))
            if sampled.positive_rate in (0, 1):
                continue
            summary = replace(summary, positive_rate=sampled.positive_rate)
        heads[index] = Trials(job.model, training, summary, head_rows), head_space
    result = _apply_search(search_head_settings, heads, job, inputs, rows, space.epoch_counts[0])
    is_informative = any(trials.rows.row_count >= MIN_ROW_COUNT for trials, _ in heads.values())
    is_changed = result.tuned and result.tuned.get_training_values()
    return result if is_informative or is_changed else inputs


def _keep_reductions(space: SearchSpace) -> SearchSpace | None:
    """Return the part of `space` that fewer than `MIN_ROW_COUNT` rows can decide, if any."""
    if not space.reductions:
        return None
    return space._replace(
        linear_scales=(1,),
        factor_scales=(1,),
        crossed_indices=(),
        epoch_counts=space.epoch_counts[:1],
    )


def _split_sample(job: Job, train: Dataset, rows: RowBatch) -> Iterator[_HeadSample]:
    for index in range(len(job.data.label_names)):
        yield _HeadSample(
            limit_head_sampling(job.training, train.summary, index),
            train.summary.select_head(index),
            dataclasses.replace(select_head(rows, index), label_index=0),
        )


def _choose_count_sample_size(job: Job, train: Dataset) -> int:
    """Return the rows on which trials can run all epochs of counts, or 0 for no such trials."""
    epoch_count = job.training.epoch_count or 1
    has_counts = job.data.weight_kind == "count" and epoch_count > 1
    if not (has_counts and job.training.tune and job.model.type in TUNED_TYPES):
        return 0
    summary = train.summary
    max_row_count = summary.row_count if train.is_exact else _choose_sample_size(summary)
    row_work = epoch_count * (summary.mean_hash_bucket_count + ROW_OVERHEAD)
    row_count = min(max_row_count, int(MAX_COUNT_WORK / row_work))
    is_informative = row_count * summary.mean_weight >= MIN_ROW_COUNT
    return row_count * (is_informative and row_count >= MIN_SAMPLE_FRACTION * summary.row_count)


def _tune_counts(
    job: Job, max_epoch_count: int, inputs: Inputs, inspection: Inspection, row_count: int
) -> Inputs:
    """On a part of the input, the trials choose only the epochs."""
    train = inputs.train
    training = job.training
    rows = read_training_sample(train, inspection, row_count)
    counts = [count for count in EPOCH_COUNTS if count < max_epoch_count]
    tunes_factors = job.model.type != "linear" and training.factor_learning_rate is None
    space = SearchSpace(
        linear_scales=LINEAR_SCALES if training.linear_learning_rate is None else (1,),
        factor_scales=FACTOR_SCALES if tunes_factors else (1,),
        crossed_indices=(),
        min_cross_share=MIN_CROSS_SHARE,
        epoch_counts=[max_epoch_count] if training.epoch_count else [*counts, max_epoch_count],
        is_sharded=(training.shard_count or 1) > 1,
    )
    if row_count < train.summary.row_count or not train.is_exact:
        space = space._replace(linear_scales=(1,), factor_scales=(1,))
    space = _limit_rates(job, space)
    heads = {
        index: (create_count_trials(job.model, *head), space)
        for index, head in enumerate(_split_sample(job, train, rows))
        if head.rows.row_count
    }
    return _apply_search(search_count_settings, heads, job, inputs, rows, max_epoch_count)


def _apply_search(
    search: Callable[[Sequence[tuple[Trials, SearchSpace]], Executor], list[Candidate]],
    heads: dict[int, tuple[Trials, SearchSpace]],
    job: Job,
    inputs: Inputs,
    rows: RowBatch,
    default_epoch_count: int,
) -> Inputs:
    """`heads` is by label index. Any other head keeps the defaults."""
    if not heads:
        return inputs
    train = inputs.train
    wait_for_compilation(job.model)
    with ThreadPoolExecutor(min(get_core_count(), MAX_THREAD_COUNT)) as executor:
        results = dict(zip(heads, search(list(heads.values()), executor), strict=True))
    first_index = min(heads)
    default = Candidate(results[first_index].crosses, epoch_count=default_epoch_count)
    candidates = [results.get(index, default) for index in range(len(job.data.label_names))]
    fields = get_features(train.config).scalar_fields
    crosses = tuple(tuple(fields[index].name for index in cross) for cross in default.crosses)

    def create_settings(candidates: Sequence[Candidate]) -> TunedSettings:
        default_head, *tuned_heads = (
            _resolve_head(heads[first_index][0], candidate) for candidate in (default, *candidates)
        )
        largest_values = {
            key: max(getattr(head, key) for head in tuned_heads)
            for key in TunedHead.__struct_fields__
            if any(getattr(head, key) != getattr(default_head, key) for head in tuned_heads)
        }
        return TunedSettings(
            row_count=rows.row_count,
            crosses=crosses,
            heads=tuple(tuned_heads) if len(tuned_heads) > 1 else (),
            **largest_values,
        )

    tuned = create_settings(candidates)
    if (unreduced := [candidate._replace(reduction=1.0) for candidate in candidates]) != candidates:
        tuned = replace(tuned, unreduced=create_settings(unreduced))
    holdout = inputs.holdout and replace(
        add_crosses(inputs.holdout, tuned.crosses, rows), skew=inputs.holdout.skew
    )
    return Inputs(add_crosses(train, tuned.crosses, rows), holdout, tuned)


def _resolve_head(trials: Trials, candidate: Candidate) -> TunedHead:
    training = trials.resolve_training(candidate)
    return TunedHead(*(getattr(training, key) for key in TunedHead.__struct_fields__))


def _choose_sample_size(summary: InputSummary) -> int:
    row_work = summary.mean_hash_bucket_count + ROW_OVERHEAD
    work = SAMPLE_FRACTION * summary.row_count * row_work
    work = min(max(work, MIN_SAMPLE_WORK), MAX_SAMPLE_WORK)
    return min(summary.row_count, int(work / row_work))


def _define_space(job: Job, train: Dataset, row_count: int) -> SearchSpace | None:
    """Return what a sample of `row_count` rows can decide, or None if that is nothing."""
    fraction = row_count / train.summary.row_count / (1 - (job.data.holdout_fraction or 0))
    is_informative = row_count >= MIN_REDUCTION_ROW_COUNT and fraction >= MIN_SAMPLE_FRACTION
    if job.model.type not in TUNED_TYPES or not is_informative:
        return None
    training = job.training
    has_factors = job.model.type != "linear"
    is_representative = fraction >= MIN_REPRESENTATIVE_FRACTION
    is_complete = fraction >= MIN_COMPLETE_FRACTION
    factor_scales: tuple[float, ...] = (1,)
    if has_factors and training.factor_learning_rate is None and is_representative:
        factor_scales = FACTOR_SCALES if is_complete else (1, 2, 4)
    epoch_counts: tuple[int, ...] = (min(training.epoch_count or 1, MAX_IMITATED_EPOCH_COUNT),)
    # More epochs need more rounds, and exclude a pilot round.
    fixes_epochs = training.epoch_count or training.round_count or training.pilot_fraction
    if is_complete and not fixes_epochs:
        epoch_counts = EPOCH_COUNTS
    space = SearchSpace(
        linear_scales=LINEAR_SCALES if training.linear_learning_rate is None else (1,),
        factor_scales=factor_scales,
        crossed_indices=_list_crossed_indices(train) if has_factors else (),
        min_cross_share=MIN_CROSS_SHARE if is_representative else MIN_EXTRAPOLATED_CROSS_SHARE,
        epoch_counts=epoch_counts,
        is_sharded=(training.shard_count or 1) > 1,
        reductions=_list_reductions(job, train.summary, row_count, is_representative),
        is_complete=is_complete,
    )
    if row_count < MIN_ROW_COUNT:
        return _keep_reductions(space)
    return None if space.is_empty else _limit_rates(job, space)


def _list_reductions(
    job: Job, summary: InputSummary, row_count: int, is_representative: bool
) -> Sequence[float]:
    """Counts have none, since each of their rows is a combination that no earlier row has."""
    work = row_count * (summary.mean_hash_bucket_count + ROW_OVERHEAD)
    has_one_epoch = (job.training.epoch_count or 1) == 1
    if job.training.linear_learning_rate or job.data.weight_kind == "count" or not has_one_epoch:
        return ()
    if is_representative:
        return REDUCTIONS
    # Another sample can halve the linear rate, but one of very wide rows is too short for that.
    return REDUCTIONS[:1] if row_count < MIN_ROW_COUNT and 2 * work >= MIN_SAMPLE_WORK else ()


def _limit_rates(job: Job, space: SearchSpace) -> SearchSpace:
    if job.model.type != "deepfm":
        return space
    return space._replace(
        linear_scales=[scale for scale in space.linear_scales if scale <= MAX_NETWORK_SCALE],
        factor_scales=[scale for scale in space.factor_scales if scale <= MAX_NETWORK_SCALE],
    )


def _list_crossed_indices(train: Dataset) -> list[int]:
    """A cross names its members, so a column that is two fields cannot be one, nor a vector."""
    if train.config.crosses:
        return []
    features = get_features(train.config)
    names = [fold_name(field.name) for field in features.fields]
    return [
        index
        for index, field in enumerate(features.scalar_fields)
        if names.count(names[index]) == 1 and field.kind != "vector"
    ]
