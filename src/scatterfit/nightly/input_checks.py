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
from scatterfit.core.statistics import Statistics, sum_statistics
from scatterfit.data.features.notations import VERSION_NOTATIONS, get_categorical_rules
from scatterfit.data.labels.maturity import get_leading_index
from scatterfit.data.schema import fold_name

MIN_EXPECTED_VALUE_COUNT = 50
"""A field with fewer expected values may be missing by chance."""
OUTAGE_RATIO_SHARE = 0.4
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
    """Of the leading head. The others train on older rows, which would hide a partial day."""
    duration_seconds: float
    """The new part of `data.train_range`, or else one interval for each path of `data.train`."""
    presences: Mapping[str, Presence]
    """By column name. Empty in a run of release 0.1.0."""
    labels: Mapping[str, Statistics] = {}
    """The totals of each label's closed training rows."""
    span_seconds: float | None = None
    """For undated paths without a range, the time that the rows of a run from scratch span, or 0.
    Such a candidate declares no length, so it must have all rows of the earlier runs."""


def get_interval_seconds(job: Job) -> int:
    """Return the time between two dates of `job`."""
    if job.hour is None:
        return 86_400
    return 3600 * (job.schedule.interval_hours if job.schedule and job.schedule.is_hourly else 1)


def describe_training_input(
    job: Job,
    history: Sequence[Statistics],
    present_counts: Mapping[str, int] | None = None,
    counted_row_count: int | None = None,
) -> TrainingInput:
    """A stored run without `present_counts` has only the profiles of its sample.

    `present_counts` are of `counted_row_count` rows, by default of all.
    """
    totals = sum_statistics(history)
    epoch_count = job.training.epoch_count or 1
    labels = {name: totals.select_head(index) for index, name in enumerate(job.data.label_names)}
    row_count = totals.select_head(get_leading_index(job.data)).row_count // epoch_count
    read_count = totals.row_count // epoch_count if counted_row_count is None else counted_row_count
    presences = _list_profile_presences(job.data.features) if job.data.features else {}
    if present_counts:
        shares = {name: presence.share for name, presence in presences.items()}
        presences = {
            name: Presence(count / (read_count or 1), read_count, False, shares.get(name, 0.0))
            for name, count in present_counts.items()
        }
    duration_seconds = float(len(list_patterns(job.data.train)) * get_interval_seconds(job))
    return TrainingInput(row_count, duration_seconds, presences, labels)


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
                f"label {name!r}: the training positive rate is {compute_rate(new):.3%} where "
                f"the incumbent has {compute_rate(old):.3%}, and "
                f"registry.max_incumbent_calibration_ratio = {max_ratio:g}"
            )
    return failures


def list_outage_failures(
    config: RegistryConfig, candidate: TrainingInput, incumbent: TrainingInput, names: Iterable[str]
) -> list[str]:
    """Bound the fall of the labels `names`, whose open rows have a level that no closed row has.

    Missing uploads remove the events of all open rows at once. A change of the rate reaches only
    the new rows, so it is spread over several nights.
    """
    max_ratio = 1 + OUTAGE_RATIO_SHARE * (config.max_incumbent_calibration_ratio - 1)
    pairs = ((n, incumbent.labels[n], candidate.labels[n]) for n in names if n in incumbent.labels)
    return [
        f"label {name!r}: the positive rate of its open rows fell from {compute_rate(old):.3%} to "
        f"{compute_rate(new):.3%}, as if events had not arrived, and registry."
        f"max_incumbent_calibration_ratio allows a factor of {max_ratio:.3g} for that. If they "
        f"are often this late, raise data.events.{name}.lateness_seconds"
        for name, old, new in pairs
        if _exceeds_rate(old, new, max_ratio)
    ]


def _exceeds_rate(high: Statistics, low: Statistics, max_ratio: float) -> bool:
    """Allow for the noise of few positive rows."""
    expected_count = compute_rate(high) / max_ratio * low.weight_sum
    if not expected_count:
        return False
    error = math.sqrt(1 / expected_count + 1 / high.positive_weight_sum)
    return low.positive_weight_sum < expected_count * (1 - RATE_DEVIATION_COUNT * error)


def compute_rate(totals: Statistics) -> float:
    return totals.positive_weight_sum / (totals.weight_sum or 1)


def scale_row_counts(candidate: TrainingInput, promoted: Iterable[TrainingInput]) -> list[float]:
    """Return the rows of each input. A candidate that selects less time is meant to have fewer."""

    def get_seconds(other: TrainingInput) -> float:
        span_seconds = other.span_seconds if candidate.span_seconds is None else None
        return max(other.duration_seconds, span_seconds or 0)

    return [o.row_count * min(1, candidate.duration_seconds / get_seconds(o)) for o in promoted]


def list_row_failures(
    config: RegistryConfig,
    candidate: TrainingInput,
    promoted: Sequence[TrainingInput],
    is_hourly: bool = False,
) -> list[str]:
    """The median ignores a peak day. An hour of unknown traffic may be as quiet as any other."""
    row_counts = scale_row_counts(candidate, promoted) or [0]
    usual_row_count = min(row_counts) if is_hourly else statistics.median_low(row_counts)
    if candidate.row_count >= config.min_row_ratio * usual_row_count:
        return []
    return [
        f"the run has {candidate.row_count:,} training rows where the last promoted models "
        f"have {usual_row_count:,.0f}, and registry.min_row_ratio = {config.min_row_ratio:g}"
    ]


def list_presence_failures(
    config: RegistryConfig, candidate: TrainingInput, incumbent: TrainingInput
) -> list[str]:
    """Return a failure for each column that has lost its values."""
    failures = []
    previous_presences = {fold_name(name): value for name, value in incumbent.presences.items()}
    for name, presence in candidate.presences.items():
        previous = previous_presences.get(fold_name(name))
        if previous is not None and _has_lost_values(presence, previous, config.min_presence_ratio):
            failures.append(
                f"the field {name!r} is missing in {1 - presence.share:.1%} of the "
                f"training rows where the incumbent has {1 - previous.share:.1%}, and "
                f"registry.min_presence_ratio = {config.min_presence_ratio:g}"
            )
    return failures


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
