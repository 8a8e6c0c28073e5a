"""Counts the rows that each lookup has matched, and refuses a key that matches almost nothing."""

import math
from collections import Counter
from collections.abc import Sequence

import numpy as np

from scatterfit.config.data import DataConfig
from scatterfit.config.lookups import list_read_lookups
from scatterfit.core.lookups import (
    HAS_KEY,
    IS_MATCHED,
    IS_UNREQUESTED,
    LOOKUP_PROFILE_KEY,
    LookupCounts,
)
from scatterfit.core.rows import RowBatch
from scatterfit.data.features.columns import get_features
from scatterfit.data.profile.interface import ProfiledRun, ProfiledTask, ProfileMember
from scatterfit.data.profile.presence import PresenceCounter, list_looked_up_names
from scatterfit.data.schema import list_lookup_columns
from scatterfit.errors import InvalidInputError

DEFAULT_MIN_MATCH_RATE = 0.01
SAMPLE_DEVIATION_COUNT = 3


class LookupCounter:
    """A `RowCounter`."""

    def __init__(self, config: DataConfig) -> None:
        self._names = list(list_lookup_columns(config, has_label=True))
        self._column_names = list_looked_up_names(config)
        self._presence = PresenceCounter(get_features(config))
        self._row_count = 0
        self._counts = np.zeros((2, len(self._names)), np.int64)

    def add_rows(self, batch: RowBatch) -> None:
        if batch.lookup_flags is None:
            return
        self._row_count += batch.row_count
        self._presence.add_rows(batch)
        for counts, flag in zip(self._counts, (HAS_KEY, IS_MATCHED), strict=True):
            counts += [np.count_nonzero(flags & flag) for flags in batch.lookup_flags.T]

    def get_value(self) -> LookupCounts:
        keyed, matched = (dict(zip(self._names, c, strict=True)) for c in self._counts.tolist())
        counts = self._presence.get_value()
        present = {name: counts[name] for name in self._column_names}
        return LookupCounts(self._row_count, keyed, matched, present)


def check_requested(batch: RowBatch) -> None:
    """Raise instead of using a row whose key the lookups' stage has not sent to its owner."""
    if batch.lookup_flags is not None and (batch.lookup_flags & IS_UNREQUESTED).any():
        raise AssertionError(
            "a row is used for which the stage of data.lookups has requested no table row; "
            'as a workaround, set method = "broadcast" in the lookups'
        )


def check_match_rate(
    config: DataConfig, name: str, keyed_count: int, matched_count: int, is_exact: bool = True
) -> None:
    """Raise `InvalidInputError` if too few of the rows with a key have found a table row."""
    lookup = config.lookups[name]
    min_rate = lookup.min_match_rate
    if min_rate is None:  # A filter may keep exactly the rows that are not in a table.
        is_filter_input = name in list_read_lookups(config, (), has_filter=True)
        min_rate = 0 if is_filter_input else DEFAULT_MIN_MATCH_RATE
    min_count = min_rate * keyed_count
    margin = SAMPLE_DEVIATION_COUNT * math.sqrt(min_count) * (not is_exact)
    if matched_count >= min_count - margin and (keyed_count or not (is_exact and min_rate)):
        return
    keys = ", ".join(f"{key} = {column}" for key, column in lookup.keys.items())
    cause = 'Keys match by value, so "007" is not 7'
    if lookup.time is not None:
        cause += f", and a version needs a {lookup.time!r} at or before the row's {config.time!r}"
    rows = f"only {matched_count:,} of {keyed_count:,} examined rows with the key"
    raise InvalidInputError(
        f"data.lookups.{name}: {rows if keyed_count else 'no row has a value of the key'} "
        f"({keys}){' found a table row' * bool(keyed_count)}. {cause}. If this is expected, set "
        f"data.lookups.{name}.min_match_rate below {min_rate:g}"
    )


class _Lookups(ProfileMember[LookupCounts]):
    name = LOOKUP_PROFILE_KEY
    value_type = LookupCounts
    counts_sampled_rows = True

    def create_counter(self, task: ProfiledTask) -> LookupCounter | None:
        return LookupCounter(task.data) if list_lookup_columns(task.data, True) else None

    def merge_values(self, values: Sequence[LookupCounts]) -> LookupCounts:
        row_counts, *groups = zip(*values, strict=True)
        return LookupCounts(sum(row_counts), *map(_sum_counts, groups))

    def finish_value(self, value: LookupCounts, run: ProfiledRun) -> LookupCounts:
        for name, keyed_count in value.keyed_counts.items() if value.row_count else ():
            check_match_rate(run.data, name, keyed_count, value.matched_counts[name])
        return value


def _sum_counts(groups: Sequence[dict[str, int]]) -> dict[str, int]:
    totals: Counter[str] = Counter()
    for counts in groups:
        totals.update(counts)
    return dict(totals)


LOOKUPS = _Lookups()
