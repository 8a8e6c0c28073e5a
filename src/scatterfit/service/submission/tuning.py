"""Tunes the settings that a job leaves open, on a sample of its training rows."""

from collections.abc import Callable
from concurrent.futures import Executor, ThreadPoolExecutor

from msgspec.structs import replace

from scatterfit.config.job import Job
from scatterfit.config.model import TunedSettings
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
from scatterfit.models.interface.defaults import add_count_epochs
from scatterfit.models.tuning.counts import create_count_trials
from scatterfit.models.tuning.search import SearchSpace, search_count_settings, search_settings
from scatterfit.models.tuning.trials import Candidate, Trials
from scatterfit.protocol.inputs import Inputs
from scatterfit.service.submission.compilation import wait_for_compilation

TUNED_TYPES = ("fm", "linear", "deepfm")
MIN_ROW_COUNT = 20_000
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
MAX_NETWORK_SCALE = 2
"""The steps of `deepfm` are not implicit, so a higher rate can pass a trial and then diverge."""
EPOCH_COUNTS = (1, 2, 4, 8)
MAX_IMITATED_EPOCH_COUNT = 4
"""Of the epochs that a job sets itself, a trial runs this many."""
MAX_THREAD_COUNT = 4
"""Each has a table of up to 100 MB, also in the function that submits a scheduled job."""


def tune_inputs(job: Job, inputs: Inputs, inspection: Inspection) -> Inputs:
    """Return `inputs` with `tuned` and the tuned crosses, from the first label's training rows."""
    train = inputs.train
    count_job = add_count_epochs(job, train.summary)
    if job.training.tune and _can_tune_counts(count_job, train):
        return _tune_counts(job, count_job.training.epoch_count or 1, inputs, inspection)
    job = count_job
    row_count = _choose_sample_size(train.summary)
    if not job.training.tune or _define_space(job, train, row_count) is None:
        return inputs
    rows = select_head(read_training_sample(train, inspection, row_count), 0)
    if (space := _define_space(job, train, rows.row_count)) is None:
        return inputs
    wait_for_compilation(job.model)
    summary = train.summary.select_head(0)
    if train.order.interleaves_labels and not train.is_exact:
        # A sample of sorted labels has any rate. A wrong bias would favor high learning rates.
        sampled = summarize_samples([RowSample(0, 0, 1, rows, 0, is_probe=False)], train.columns)
        if sampled.positive_rate in (0, 1):
            return inputs
        summary = replace(summary, positive_rate=sampled.positive_rate)
    trials = Trials(job.model, job.training, summary, rows)
    return _apply_search(search_settings, trials, space, inputs, rows, space.epoch_counts[0])


def _can_tune_counts(job: Job, train: Dataset) -> bool:
    """These trials train on all rows, for all epochs."""
    summary = train.summary
    epoch_count = job.training.epoch_count or 1
    work = epoch_count * summary.row_count * (summary.mean_value_count + ROW_OVERHEAD)
    has_counts = job.data.weight_kind == "count" and epoch_count > 1
    is_informative = train.is_exact and summary.row_count * summary.mean_weight >= MIN_ROW_COUNT
    return (
        has_counts and is_informative and job.model.type in TUNED_TYPES and work <= MAX_COUNT_WORK
    )


def _tune_counts(job: Job, max_epoch_count: int, inputs: Inputs, inspection: Inspection) -> Inputs:
    train = inputs.train
    training = job.training
    rows = select_head(read_training_sample(train, inspection, train.summary.row_count), 0)
    if not rows.row_count:
        return inputs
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
    wait_for_compilation(job.model)
    space = _limit_rates(job, space)
    trials = create_count_trials(job.model, training, train.summary.select_head(0), rows)
    return _apply_search(search_count_settings, trials, space, inputs, rows, max_epoch_count)


def _apply_search(
    search: Callable[[Trials, SearchSpace, Executor], Candidate],
    trials: Trials,
    space: SearchSpace,
    inputs: Inputs,
    rows: RowBatch,
    default_epoch_count: int,
) -> Inputs:
    train = inputs.train
    with ThreadPoolExecutor(min(get_core_count(), MAX_THREAD_COUNT)) as executor:
        best = search(trials, space, executor)
    training = trials.resolve_training(best)
    fields = get_features(train.config).scalar_fields
    tuned = TunedSettings(
        row_count=rows.row_count,
        crosses=tuple(tuple(fields[index].name for index in cross) for cross in best.crosses),
        linear_learning_rate=training.linear_learning_rate if best.linear_scale != 1 else None,
        factor_learning_rate=training.factor_learning_rate if best.factor_scale != 1 else None,
        epoch_count=best.epoch_count if best.epoch_count != default_epoch_count else None,
    )
    holdout = inputs.holdout and add_crosses(inputs.holdout, tuned.crosses, rows)
    return Inputs(add_crosses(train, tuned.crosses, rows), holdout, tuned)


def _choose_sample_size(summary: InputSummary) -> int:
    row_work = summary.mean_value_count + ROW_OVERHEAD
    work = SAMPLE_FRACTION * summary.row_count * row_work
    work = min(max(work, MIN_SAMPLE_WORK), MAX_SAMPLE_WORK)
    return min(summary.row_count, int(work / row_work))


def _define_space(job: Job, train: Dataset, row_count: int) -> SearchSpace | None:
    """Return what a sample of `row_count` rows can decide, or None if that is nothing."""
    fraction = row_count / train.summary.row_count / (1 - (job.data.holdout_fraction or 0))
    is_informative = row_count >= MIN_ROW_COUNT and fraction >= MIN_SAMPLE_FRACTION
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
    )
    return None if space.is_empty else _limit_rates(job, space)


def _limit_rates(job: Job, space: SearchSpace) -> SearchSpace:
    if job.model.type != "deepfm":
        return space
    return space._replace(
        linear_scales=[scale for scale in space.linear_scales if scale <= MAX_NETWORK_SCALE],
        factor_scales=[scale for scale in space.factor_scales if scale <= MAX_NETWORK_SCALE],
    )


def _list_crossed_indices(train: Dataset) -> list[int]:
    """A cross names its members, so a column that is two fields cannot be one."""
    if train.config.crosses:
        return []
    features = get_features(train.config)
    names = [fold_name(field.name) for field in features.fields]
    return [index for index in range(len(features.scalar_fields)) if names.count(names[index]) == 1]
