"""The members of the input profile, and the operations on all of them together."""

from collections.abc import Iterable, Sequence
from typing import Any

import msgspec

from scatterfit.core.profile import InputProfile
from scatterfit.core.rows import RowBatch
from scatterfit.data.profile.interface import ProfiledRun, ProfiledTask, ProfileMember
from scatterfit.data.profile.label_counts import LABEL_COUNTS
from scatterfit.data.profile.lookups import LOOKUPS
from scatterfit.data.profile.merged_spellings import SPELLINGS
from scatterfit.data.profile.observed_values import VALUE_MEMBERS
from scatterfit.data.profile.open_rows import OPEN_ROWS
from scatterfit.data.profile.period_labels import PERIOD_LABELS
from scatterfit.data.profile.presence import LEADING_PRESENCE, PRESENCE
from scatterfit.data.profile.row_counts import ROW_COUNTS
from scatterfit.data.profile.weights import WEIGHTS

MEMBERS: list[ProfileMember[Any]] = [
    OPEN_ROWS,
    *PERIOD_LABELS,
    PRESENCE,
    LEADING_PRESENCE,
    *VALUE_MEMBERS,
    SPELLINGS,
    LABEL_COUNTS,
    WEIGHTS,
    ROW_COUNTS,
    LOOKUPS,
]


class TaskProfiler:
    """Computes the profile of one attempt at one task."""

    def __init__(self, task: ProfiledTask) -> None:
        counters = ((member, member.create_counter(task)) for member in MEMBERS)
        self._counters = {member: counter for member, counter in counters if counter is not None}

    def add_rows(self, batch: RowBatch, sampled: RowBatch | None = None) -> None:
        """See `RowCounter`. `sampled` has the rows that negative sampling keeps, by default all."""
        for member, counter in self._counters.items():
            counter.add_rows(sampled if sampled and member.counts_sampled_rows else batch)

    def get_profile(self) -> InputProfile:
        return _encode_values((key, counter.get_value()) for key, counter in self._counters.items())


def merge_profiles(profiles: Sequence[InputProfile]) -> InputProfile:
    """Return the profile of the rows of all `profiles`."""

    def merge_member(member: ProfileMember[Any]) -> Any:
        values = [value for value in map(member.get_value, profiles) if value is not None]
        return member.merge_values(values) if values else None

    return _encode_values((member, merge_member(member)) for member in MEMBERS)


def finish_profile(profile: InputProfile, run: ProfiledRun) -> InputProfile:
    """Return what the result stores. Raises `InvalidInputError` if a member refuses the input."""
    return _encode_values(
        (member, member.finish_value(value, run))
        for member in MEMBERS
        if (value := member.get_value(profile)) is not None
    )


def _encode_values(values: Iterable[tuple[ProfileMember[Any], Any]]) -> InputProfile:
    """The result equals its own copy after JSON or MessagePack."""
    named_values = {member.name: value for member, value in values if value is not None}
    return msgspec.json.decode(msgspec.json.encode(named_values), type=InputProfile)
