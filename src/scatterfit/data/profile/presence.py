"""Counts the training rows in which each column has a value, for the gate."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.config.features import FeatureSpec, Field
from scatterfit.config.lookups import list_read_lookups
from scatterfit.core.rows import RowBatch
from scatterfit.data.features.columns import get_features
from scatterfit.data.features.profiles import Hashes, hash_flag, list_missing_hashes
from scatterfit.data.hash_columns import count_missing
from scatterfit.data.labels.flags import select_head
from scatterfit.data.labels.maturity import get_leading_index
from scatterfit.data.profile.interface import ProfiledTask, ProfileMember
from scatterfit.kernels.decorators import kernel


class LeadingCounts(NamedTuple):
    """Of the rows of the head of `get_leading_index`."""

    row_count: int
    present_counts: dict[str, int]


class _Presence(ProfileMember[dict[str, int]]):
    name = "present_counts"
    value_type = dict[str, int]

    def create_counter(self, task: ProfiledTask) -> "PresenceCounter | None":
        return None if _has_lagging_heads(task.data) else _create_logged_counter(task.data)

    def merge_values(self, values: Sequence[dict[str, int]]) -> dict[str, int]:
        return {name: sum(counts[name] for counts in values) for name in values[0]}


class _LeadingPresence(ProfileMember[LeadingCounts]):
    """Replaces `PRESENCE` if other heads may train on older rows, which would hide a loss."""

    name = "leading_present_counts"
    value_type = LeadingCounts

    def create_counter(self, task: ProfiledTask) -> "_LeadingCounter | None":
        return _LeadingCounter(task.data) if _has_lagging_heads(task.data) else None

    def merge_values(self, values: Sequence[LeadingCounts]) -> LeadingCounts:
        row_counts, counts = zip(*values, strict=True)
        return LeadingCounts(sum(row_counts), PRESENCE.merge_values(counts))


PRESENCE = _Presence()
LEADING_PRESENCE = _LeadingPresence()


def _has_lagging_heads(config: DataConfig) -> bool:
    return len(config.label_names) > 1 and bool(config.events)


def list_looked_up_names(config: DataConfig) -> list[str]:
    """Return the counted columns that depend on a lookup, which `LOOKUPS` has instead."""
    features = get_features(config)
    names = [field.name for field in features.fields if not field.members]
    names += features.cross_only_names
    return [name for name in names if list_read_lookups(config, [name])]


def _create_logged_counter(config: DataConfig) -> "PresenceCounter":
    return PresenceCounter(get_features(config), list_looked_up_names(config))


class _LeadingCounter:
    def __init__(self, config: DataConfig) -> None:
        self._label_index = get_leading_index(config)
        self._counter = _create_logged_counter(config)
        self._row_count = 0

    def add_rows(self, batch: RowBatch) -> None:
        rows = select_head(batch, self._label_index)
        self._row_count += rows.row_count
        self._counter.add_rows(rows)

    def get_value(self) -> LeadingCounts:
        return LeadingCounts(self._row_count, self._counter.get_value())


class PresenceCounter:
    """Counts the rows of one task."""

    def __init__(self, features: FeatureSpec, omitted_names: Sequence[str] = ()) -> None:
        self._omitted_names = omitted_names
        self._features = features
        lists = [_list_field_missing_hashes(features, field) for field in features.scalar_fields]
        self._first_hashes = np.array([hashes[0] if hashes else 0 for hashes in lists], np.uint32)
        pairs = [(index, value) for index, hashes in enumerate(lists) for value in hashes[1:]]
        self._pairs = np.array(pairs, np.uint32).reshape(-1, 2)
        self._missing_hashes = lists
        self._counts = np.zeros(len(features.fields), np.int64)
        self._member_counts = np.zeros(len(features.cross_only_names), np.int64)

    def add_rows(self, batch: RowBatch) -> None:
        """An empty list is a missing value."""
        scalar_count = len(self._first_hashes)
        self._counts[:scalar_count] += batch.row_count
        if batch.hash_columns is not None and batch.column_indices is not None:
            arguments = (batch.hash_columns, batch.column_indices, self._missing_hashes)
            self._counts[:scalar_count] -= np.array(count_missing(*arguments), np.int64)
        else:
            hashes = np.require(batch.hashes, requirements=("C", "W"))
            _subtract_missing(hashes, self._first_hashes, self._pairs, self._counts)
        if batch.list_lengths is not None:
            self._counts[scalar_count:] += np.count_nonzero(batch.list_lengths, axis=0)
        if batch.has_members is not None:
            self._member_counts += np.count_nonzero(batch.has_members, axis=0)

    def get_value(self) -> dict[str, int]:
        """Return the counts by column name. A cross has none, but each of its members does."""
        pairs = zip(self._features.fields, self._counts.tolist(), strict=True)
        members = zip(self._features.cross_only_names, self._member_counts.tolist(), strict=True)
        counts = {field.name: count for field, count in pairs if not field.members} | dict(members)
        return {name: count for name, count in counts.items() if name not in self._omitted_names}


def _list_field_missing_hashes(features: FeatureSpec, field: Field) -> list[int]:
    if field.kind == "categorical":
        return list_missing_hashes(features, field.name, field.hash_key)
    return [hash_flag(field, None)] if field.kind in ("numeric", "vector") else []


@kernel
def _subtract_missing(
    hashes: Hashes, first_hashes: Hashes, pairs: Hashes, counts: NDArray[np.int64]
) -> None:
    """Each field has one missing hash in `first_hashes`, whose loop vectorizes. Each of `pairs` is
    the index of a field and a further one."""
    missing_counts = np.zeros(len(first_hashes), np.int32)
    for row in range(len(hashes)):
        for index in range(len(first_hashes)):
            missing_counts[index] += np.int32(hashes[row, index] == first_hashes[index])
        for pair in range(len(pairs)):
            counts[pairs[pair, 0]] -= hashes[row, pairs[pair, 0]] == pairs[pair, 1]
    for index in range(len(first_hashes)):
        counts[index] -= missing_counts[index]
