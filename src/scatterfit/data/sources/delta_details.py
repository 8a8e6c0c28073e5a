"""The column statistics and the origins of the files of a Delta Lake table."""

import json
from collections.abc import Iterable
from functools import cache
from urllib.parse import unquote

import pyarrow as pa

from scatterfit.data.schema import ColumnFinder
from scatterfit.data.sources.snapshots import ColumnBounds, Origin

_COPYING_OPERATIONS = ("DELETE", "OPTIMIZE", "REORG", "UPDATE")
_TRUNCATED_MICROSECONDS = 999
"""Writers truncate the bounds of timestamps to milliseconds."""


class DeltaStatistics:
    """The statistics in the add actions of a snapshot. A column is decoded on its first use."""

    def __init__(self, actions: pa.Table) -> None:
        while any(map(pa.types.is_struct, actions.schema.types)):
            actions = actions.flatten()
        self._actions = actions
        self._list_cached_bounds = cache(self._list_bounds)

    def find_bounds(self, file_index: int, name: str) -> ColumnBounds | None:
        """See `LiveFile.find_bounds`."""
        return self._list_cached_bounds(name)[file_index]

    def _list_bounds(self, name: str) -> list[ColumnBounds | None]:
        finder = ColumnFinder(self._actions.column_names, "the Delta Lake log")
        indices = [finder.find_index(f"{key}.{name}") for key in ("min", "max", "null_count")]
        if None in indices:
            return [None] * len(self._actions)
        *arrays, null_counts = map(self._actions.column, indices)
        value_type = arrays[0].type
        margin = _TRUNCATED_MICROSECONDS * pa.types.is_timestamp(value_type)
        if margin or pa.types.is_date(value_type):
            value_type = pa.timestamp("us")
            arrays = [array.cast(value_type, safe=False).cast(pa.int64()) for array in arrays]
        rows = zip(*(array.to_pylist() for array in (*arrays, null_counts)), strict=True)
        return [
            None
            if None in (lower, upper)
            else ColumnBounds(lower, upper + margin if margin else upper, value_type, count != 0)
            for lower, upper, count in rows
        ]


def index_origins(commits: Iterable[bytes]) -> dict[str, tuple[int, Origin]]:
    """Return the index and the kind of the first of the JSON `commits` that adds each path."""
    origins: dict[str, tuple[int, Origin]] = {}
    for index, content in enumerate(commits):
        try:
            actions = [json.loads(line) for line in content.splitlines() if line.strip()]
        except ValueError:  # A checkpoint has replaced the damaged commit.
            continue
        adds, removes, infos = (
            [action[key] for action in actions if action.get(key)]
            for key in ("add", "remove", "commitInfo")
        )
        # An unconditional overwrite copies no row.
        is_overwrite = any(
            info.get("operation") not in _COPYING_OPERATIONS
            and not {"predicate", "mergePredicate"} & {*(info.get("operationParameters") or ())}
            for info in infos
        )
        origin: Origin = "merge" if len(removes) > len(adds) else "copy"
        origin = origin if removes and not is_overwrite else "insert"
        for action in adds:
            origins.setdefault(unquote(action["path"]), (index, origin))
    return origins
