"""How many rows each training task of the first epoch sets aside. Imports no kernel."""

import math

import msgspec

from scatterfit.config.data import DataConfig
from scatterfit.config.model import ResolvedTraining
from scatterfit.core.level_history import LevelHistory
from scatterfit.core.negative_sampling import has_negative_sampling
from scatterfit.core.rows import HeadSummary, InputSummary
from scatterfit.core.schedule import count_rounds, get_pilot_fraction

SAMPLE_ROW_COUNT = 400_000
MAX_SAMPLE_GROWTH = 4
MIN_HEAD_SAMPLE_FRACTION = 0.25
MIN_OPEN_RATIO = 0.1
FINGERPRINT_COUNT = 500_000
MIN_PART_FINGERPRINT_COUNT = 1024
OVERLAP_STRIDE = 16
MAX_TASK_SIZE = 32 << 20
"""The bytes of held-out rows that one task is expected to store at most."""
MAX_ROUND_SIZE_RATIO = 2.5
"""The rows of the largest round over those of the mean round."""


class SetAsidePlan(msgspec.Struct, frozen=True, kw_only=True):
    """Rates that are the same for all tasks, so that every sample is uniform."""

    round_count: int
    """The rounds of the first epoch, whose tasks set rows aside."""
    sample_stride: int
    """One of this many consecutive training rows is sampled."""
    unit_weight: float
    """`InputSummary.unit_weight`."""
    evaluated_fraction: float
    """The fraction of all rows that is held out and stored: at most `data.holdout_fraction`."""
    fingerprint_fraction: float
    """The largest fraction of the distinct rows that is compared with a separate holdout."""
    task_size: int
    """The expected bytes that the largest task stores."""
    shard_count: int = 1
    mean_weight: float = 1.0
    """A row with a multiple of this weight is that many times as likely to be sampled."""
    class_weight_ratio: float = 1.0
    """`InputSummary.class_weight_ratio`."""
    is_split_in_file_order: bool = False
    """False in a stored run that hashed the rows of `data.holdout_fraction` in training order."""
    forecast_ratio: float | None = None
    """`InputSummary.forecast_ratio`."""
    heads: tuple[HeadSummary, ...] = ()
    is_warm_start: bool = False
    has_gate: bool = False
    """Like `heads`, these are those of the `InputSummary`."""
    level_histories: tuple[LevelHistory, ...] = ()
    """Those of a warm start's base, by label. The first task sets their probes aside."""
    overlap_stride: int = 1
    """One of this many training rows is compared with a separate holdout, and all positive ones.
    `fingerprint_fraction` is that many times larger, so equally many rows can match."""
    open_label_indices: tuple[int, ...] = ()
    """The heads whose open rows are too many for their closed ones to describe the last version."""

    def get_head_stride(self, label_index: int) -> int:
        """Return a `sample_stride` with which a head of few rows still gets a large sample."""
        fraction = (self.heads[label_index].row_fraction if self.heads else 0) or 1
        return math.ceil(self.sample_stride * min(1, fraction / MIN_HEAD_SAMPLE_FRACTION))


def get_max_fingerprint_count(part_count: int) -> int:
    """Return how many distinct rows each of `part_count` parts of an input keeps for comparison."""
    return max(2 * FINGERPRINT_COUNT // part_count, MIN_PART_FINGERPRINT_COUNT)


def choose_sample_size(summary: InputSummary) -> float:
    """Return the rows for the intercept's fit, more of which are needed if click rates vary.

    The variance of their mean prediction grows with the second moment of the rates.
    """
    if (model := summary.rate_model) is None:
        return SAMPLE_ROW_COUNT
    moment = math.fsum(product * product for product in model.products) / len(model.products)
    ratio = moment / (model.mean_product * model.mean_product)
    return SAMPLE_ROW_COUNT * min(ratio, MAX_SAMPLE_GROWTH)


def plan_set_aside(
    data: DataConfig,
    training: ResolvedTraining,
    summary: InputSummary,
    row_size: int,
    has_separate_holdout: bool,
    level_histories: tuple[LevelHistory, ...] = (),
) -> SetAsidePlan:
    """Return the plan for parsed rows of `row_size` bytes."""
    row_count = max(summary.row_count, 1)
    round_count = count_rounds(training, 1)
    input_size = row_count * row_size / training.shard_count
    input_size *= min(1, MAX_ROUND_SIZE_RATIO / round_count)
    input_size = max(input_size, row_count * row_size * float(get_pilot_fraction(training)))
    stride = math.ceil(row_count / choose_sample_size(summary))
    sampled_fraction = min(1, (1 if data.weight is None else 2) / stride)
    evaluated_fraction = min(data.holdout_fraction or 0.0, MAX_TASK_SIZE / input_size)
    may_overlap = has_separate_holdout and not (data.row_id and data.holdout_range)
    # A fingerprint needs all hashes of a row, which negative sampling otherwise saves.
    is_large = row_count >= OVERLAP_STRIDE * FINGERPRINT_COUNT
    overlap_stride = OVERLAP_STRIDE if is_large and has_negative_sampling(training, summary) else 1
    return SetAsidePlan(
        round_count=round_count,
        sample_stride=stride,
        unit_weight=summary.unit_weight,
        evaluated_fraction=evaluated_fraction,
        fingerprint_fraction=min(1.0, overlap_stride * FINGERPRINT_COUNT / row_count) * may_overlap,
        task_size=math.ceil(input_size * (evaluated_fraction + sampled_fraction)),
        shard_count=training.shard_count,
        mean_weight=summary.mean_weight or 1.0,
        class_weight_ratio=summary.class_weight_ratio,
        is_split_in_file_order=True,
        forecast_ratio=summary.forecast_ratio,
        heads=summary.heads,
        is_warm_start=summary.is_warm_start,
        has_gate=summary.has_gate,
        level_histories=level_histories,
        overlap_stride=overlap_stride,
        open_label_indices=tuple(
            index
            for index, fraction in zip(summary.delayed_indices, summary.open_fractions, strict=True)
            if fraction > MIN_OPEN_RATIO * summary.heads[index].row_fraction
        ),
    )
