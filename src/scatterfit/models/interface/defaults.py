"""The defaults that all model types share. Imports no kernel."""

from msgspec.structs import replace

from scatterfit.config.job import Job
from scatterfit.config.model import ModelConfig, ResolvedTraining, TrainingConfig
from scatterfit.core.rows import InputSummary
from scatterfit.errors import InvalidJobError
from scatterfit.models.interface.family import load_family

MAX_HASH_BUCKET_COUNT = 2**31
MIN_CHECK_ROW_COUNT = 20_000
MAX_CHECK_ROW_COUNT = 100_000
CHECK_POSITIVE_COUNT = 200
MAX_COUNT_EPOCH_COUNTS = {"fm": 32, "linear": 32}
MAX_NETWORK_COUNT_EPOCH_COUNT = 8
MIN_EPOCH_ROUND_COUNT = 3


def add_count_epochs(job: Job, summary: InputSummary) -> Job:
    """Return `job` with the epochs that replace the steps which grouping into counts has removed.

    One impression gets at most the weight of one step in all epochs together. A trial cannot choose
    them, since each row that it scores is a combination that training has not seen.
    """
    training = job.training
    if job.data.weight_kind != "count" or training.epoch_count or training.pilot_fraction:
        return job
    max_count = MAX_COUNT_EPOCH_COUNTS.get(job.model.type, MAX_NETWORK_COUNT_EPOCH_COUNT)
    count = min(int(summary.unit_weight), max_count)
    if training.tuned and training.tuned.max_count_epoch_count:
        count = min(count, training.tuned.max_count_epoch_count)
    if training.round_count:
        count = min(count, training.round_count // MIN_EPOCH_ROUND_COUNT)
    if count <= 1:
        return job
    if (tuned := training.tuned) and tuned.max_count_epoch_count and tuned.heads:
        # Each head then stops after its own epochs.
        count = min(count, max(head.epoch_count for head in tuned.heads))
        training = replace(training, tuned=replace(tuned, epoch_count=count))
    return replace(job, training=replace(training, epoch_count=count))


def resolve_model(
    model: ModelConfig, training: TrainingConfig, summary: InputSummary
) -> tuple[ModelConfig, ResolvedTraining]:
    """Return both tables with the defaults of `model.type`. An open shard count becomes 1.

    Raises `InvalidJobError` for a setting that is out of range for `model.type`.
    """
    shard_count = training.shard_count or 1
    model, training = load_family(model).resolve_defaults(model, training, summary, shard_count)
    if training.epoch_count > training.round_count:
        raise InvalidJobError(
            f"training.epoch_count is {training.epoch_count}, but each epoch needs one of the "
            f"{training.round_count} rounds; raise training.round_count"
        )
    return model, training


def resolve_parameter_count(model: ModelConfig, width: int, default_count: int) -> int:
    """Return the checked parameter count of a table with `width` parameters per hash bucket."""
    if model.parameter_count is None:
        return default_count
    if not width <= model.parameter_count <= width * MAX_HASH_BUCKET_COUNT:
        raise InvalidJobError(
            f"model.parameter_count is {model.parameter_count}, but type {model.type!r} requires "
            f"{width} to {width * MAX_HASH_BUCKET_COUNT}"
        )
    return model.parameter_count


def choose_check_fraction(summary: InputSummary) -> float:
    """Return the default of `training.divergence_check_fraction`."""
    row_count = CHECK_POSITIVE_COUNT / max(summary.positive_rate, 1e-9)
    row_count = min(max(row_count, MIN_CHECK_ROW_COUNT), MAX_CHECK_ROW_COUNT)
    return min(1.0, row_count / max(summary.row_count, 1))
