"""What the reader needs of a lookup table. `preparation/lookups/` implements it."""

from collections.abc import Sequence
from typing import Any, NamedTuple, Protocol

from scatterfit.config.data import Format
from scatterfit.core.input_files import TimeKind

HAS_KEY, IS_MATCHED, IS_UNREQUESTED = 1, 2, 4
"""The bits of `RowBatch.lookup_flags`. `HAS_KEY` includes the time, if the table has versions."""

NO_ROW = -1
UNKNOWN_ROW = -2
"""The result for a key that a subset of a table has not been selected for."""
LOOKUP_PROFILE_KEY = "lookup_counts"


class LookupCounts(NamedTuple):
    """Of the rows that any head trains on. A large table is joined to hardly any other row."""

    row_count: int
    keyed_counts: dict[str, int]
    """By lookup, the rows that have its key and, if it has versions, a time."""
    matched_counts: dict[str, int]
    present_counts: dict[str, int]
    """Like `PRESENCE`, for the columns that depend on a lookup."""


class LookupRows(Protocol):
    """A table, or the subset of it that some rows need. Thread-safe."""

    @property
    def file_format(self) -> Format:
        """That of its files, which decides whether an expression infers the type of a string."""

    @property
    def time_kind(self) -> TimeKind | None:
        """None if no row has a time."""

    @property
    def max_time(self) -> int | None:
        """The `TIME` of the latest version. None if that is unknown, as in a subset."""

    def search_keys(self, keys: Any) -> Any:
        """Return for each of `data.lookups.keys.Keys` a row index, `NO_ROW` or `UNKNOWN_ROW`."""

    def take_columns(self, indices: Any, names: Sequence[str] | None = None) -> dict[str, Any]:
        """Return the Arrow arrays of the rows `indices`, which are null for a negative index."""
