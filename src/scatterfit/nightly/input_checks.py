"""The gate's checks of a run's training input against that of the last promoted models.

After a warm start, a model that saw little or incomplete input still scores close to the incumbent.
"""

import math
import statistics
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from scatterfit.config.features import FeatureSpec
from scatterfit.config.job import Job, list_patterns
from scatterfit.config.nightly import RegistryConfig
from scatterfit.config.times import MICROSECONDS_PER_DAY
from scatterfit.core.statistics import Statistics, sum_statistics
from scatterfit.data.features.notations import VERSION_NOTATIONS, get_categorical_rules
from scatterfit.data.schema import fold_name

MIN_EXPECTED_VALUE_COUNT = 50
"""A field with fewer expected values may be missing by chance."""
RATE_DEVIATION_COUNT = 2


class Presence(NamedTuple):
    """The share of `row_count` rows in which a column has a value."""

    share: float
    row_count: int
    includes_markers: bool = False
    """Whether `share` may count null markers as values, as that of a profile does."""
    profile_share: float = 0.0


class TrainingInput(NamedTuple):
    row_count: int
    path_count: int
    """The length of `data.train`, in which a date range counts once per day."""
    presences: Mapping[str, Presence]
    """By column name. Empty in a run of release 0.1.0."""
    new_duration: float = 0.0
    """See `Inputs.new_duration`."""
    labels: Mapping[str, Statistics] = {}
    """The totals of each label's closed training rows."""


def describe_training_input(
    job: Job, history: Sequence[Statistics], present_counts: Mapping[str, int] | None = None
) -> TrainingInput:
    """A stored run without `present_counts` has only the profiles of its sample."""
    totals = sum_statistics(history)
    labels = {name: totals.select_head(index) for index, name in enumerate(job.data.label_names)}
    # All rows would include an older day whose conversions have closed, which hides a partial day.
    row_count = max(head.row_count for head in labels.values()) // (job.training.epoch_count or 1)
    read_count = totals.row_count // (job.training.epoch_count or 1)
    presences = _list_profile_presences(job.data.features) if job.data.features else {}
    if present_counts:
        shares = {name: presence.share for name, presence in presences.items()}
        presences = {
            name: Presence(count / read_count, read_count, profile_share=shares.get(name, 0.0))
            for name, count in present_counts.items()
        }
    return TrainingInput(row_count, len(list_patterns(job.data.train)), presences, labels=labels)


def list_rate_failures(
    config: RegistryConfig, candidate: TrainingInput, incumbent: TrainingInput, names: Iterable[str]
) -> list[str]:
    """Compare the positive rates of the labels `names`, whose calibration no holdout shows."""
    failures = []
    max_ratio = config.max_incumbent_calibration_ratio
    for name in filter(incumbent.labels.__contains__, names):
        new, old = candidate.labels[name], incumbent.labels[name]
        if _exceeds_rate(new, old, max_ratio) or _exceeds_rate(old, new, max_ratio):
            failures.append(
                f"label {name!r}: the training positive rate is {_compute_rate(new):.3%} where "
                f"the incumbent has {_compute_rate(old):.3%}, and "
                f"registry.max_incumbent_calibration_ratio = {max_ratio:g}"
            )
    return failures


def _exceeds_rate(high: Statistics, low: Statistics, max_ratio: float) -> bool:
    """Allow for the noise of few positive rows."""
    expected_count = _compute_rate(high) / max_ratio * low.weight_sum
    if not expected_count:
        return False
    error = math.sqrt(1 / expected_count + 1 / high.positive_weight_sum)
    return low.positive_weight_sum < expected_count * (1 - RATE_DEVIATION_COUNT * error)


def _compute_rate(totals: Statistics) -> float:
    return totals.positive_weight_sum / (totals.weight_sum or 1)


def list_input_failures(
    config: RegistryConfig, candidate: TrainingInput, promoted: Sequence[TrainingInput]
) -> list[str]:
    """Return why `candidate` is incomplete. `promoted` is in order of model numbers."""
    if not promoted:
        return []
    failures = []
    # The median ignores a peak day.
    usual_row_count = statistics.median_low(
        other.row_count * min(1, _compute_size_ratio(candidate, other)) for other in promoted
    )
    if candidate.row_count < config.min_row_ratio * usual_row_count:
        failures.append(
            f"the run has {candidate.row_count:,} training rows where the last promoted models "
            f"have {usual_row_count:,.0f}, and registry.min_row_ratio = {config.min_row_ratio:g}"
        )
    previous_presences = {fold_name(name): value for name, value in promoted[-1].presences.items()}
    for name, presence in candidate.presences.items():
        previous = previous_presences.get(fold_name(name))
        if previous is not None and _has_lost_values(presence, previous, config.min_presence_ratio):
            failures.append(
                f"the field {name!r} is missing in {1 - presence.share:.1%} of the "
                f"training rows where the incumbent has {1 - previous.share:.1%}, and "
                f"registry.min_presence_ratio = {config.min_presence_ratio:g}"
            )
    return failures


def _compute_size_ratio(candidate: TrainingInput, other: TrainingInput) -> float:
    """A job that selects less time or fewer paths is meant to have fewer rows."""
    if candidate.new_duration:
        return candidate.new_duration / (
            other.new_duration or other.path_count * MICROSECONDS_PER_DAY
        )
    return candidate.path_count / other.path_count


def _list_profile_presences(features: FeatureSpec) -> dict[str, Presence]:
    version_names = {*VERSION_NOTATIONS[3], *VERSION_NOTATIONS[4]}
    return {
        profile.name: Presence(
            1 - profile.missing_share,
            profile.row_count,
            includes_markers=not version_names.issuperset(
                get_categorical_rules(features, profile.name).kept_notations
            ),
        )
        for profile in features.profiles
    }


def _has_lost_values(presence: Presence, previous: Presence, min_ratio: float) -> bool:
    expected_count = previous.share * min(presence.row_count, previous.row_count)
    share = max(presence.share, presence.profile_share if previous.includes_markers else 0)
    is_lower = share < min_ratio * previous.share
    return is_lower and expected_count >= MIN_EXPECTED_VALUE_COUNT
