"""The gate's checks of a run's training input against that of the last promoted models.

After a warm start, a model that saw little or incomplete input still scores close to the incumbent.
"""

import statistics
from collections.abc import Sequence
from typing import NamedTuple

from scatterfit.config.features import FieldProfile
from scatterfit.config.job import Job, list_patterns
from scatterfit.config.nightly import RegistryConfig
from scatterfit.core.model import Statistics, sum_statistics

MIN_EXPECTED_VALUE_COUNT = 50
"""A profile is a sample, in which a field with fewer expected values may be missing by chance."""


class TrainingInput(NamedTuple):
    row_count: int
    path_count: int
    """The length of `data.train`, in which a date range counts once per day."""
    profiles: tuple[FieldProfile, ...]
    """Empty in a run of release 0.1.0."""


def describe_training_input(job: Job, history: Sequence[Statistics]) -> TrainingInput:
    return TrainingInput(
        row_count=sum_statistics(history).row_count // (job.training.epoch_count or 1),
        path_count=len(list_patterns(job.data.train)),
        profiles=job.data.features.profiles if job.data.features else (),
    )


def list_input_failures(
    config: RegistryConfig, candidate: TrainingInput, promoted: Sequence[TrainingInput]
) -> list[str]:
    """Return why `candidate` is incomplete. `promoted` is in order of model numbers."""
    if not promoted:
        return []
    failures = []
    # The median ignores a peak day. A job that names fewer paths is meant to have fewer rows.
    usual_row_count = statistics.median_low(
        other.row_count * min(1, candidate.path_count / other.path_count) for other in promoted
    )
    if candidate.row_count < config.min_row_ratio * usual_row_count:
        failures.append(
            f"the run has {candidate.row_count:,} training rows where the last promoted models "
            f"have {usual_row_count:,.0f}, and registry.min_row_ratio = {config.min_row_ratio:g}"
        )
    previous_profiles = {profile.name: profile for profile in promoted[-1].profiles}
    for profile in candidate.profiles:
        previous = previous_profiles.get(profile.name)
        if previous is not None and _has_lost_values(profile, previous, config.min_presence_ratio):
            failures.append(
                f"the field {profile.name!r} is missing in {profile.missing_share:.1%} of the "
                f"training rows where the incumbent has {previous.missing_share:.1%}, and "
                f"registry.min_presence_ratio = {config.min_presence_ratio:g}"
            )
    return failures


def _has_lost_values(profile: FieldProfile, previous: FieldProfile, min_ratio: float) -> bool:
    previous_share = 1 - previous.missing_share
    expected_count = previous_share * min(profile.row_count, previous.row_count)
    is_lower = 1 - profile.missing_share < min_ratio * previous_share
    return is_lower and expected_count >= MIN_EXPECTED_VALUE_COUNT
