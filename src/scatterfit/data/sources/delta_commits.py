"""Reads which files each commit of a Delta Lake table has added and removed."""

import json
import math
from collections.abc import Hashable, Iterable, Iterator
from contextlib import suppress
from datetime import UTC, datetime
from typing import Any
from urllib.parse import unquote

from scatterfit.data.sources.snapshots import ValueRange
from scatterfit.data.sources.table_history import Commit, LoggedFile

_COPYING_OPERATIONS = ("DELETE", "OPTIMIZE", "REORG", "UPDATE")
"""These insert no row."""


def parse_commits(contents: Iterable[bytes]) -> Iterator[Commit]:
    """Yield a commit for each JSON file of a log, given oldest first. The oldest may be missing.

    An order is a time in milliseconds, so that it compares with the files of missing commits.
    """
    files: dict[str, LoggedFile] = {}
    first_time = time = 0
    for content in contents:
        try:
            actions = [json.loads(line) for line in content.splitlines() if line.strip()]
        except ValueError:  # A checkpoint has replaced the damaged commit.
            continue
        adds, removes, infos = (
            [action[key] for action in actions if action.get(key)]
            for key in ("add", "remove", "commitInfo")
        )
        time = max([time + 1, *(action["modificationTime"] for action in adds)])
        first_time = first_time or time * bool(adds)
        info = infos[0] if infos else {}
        is_copy = info.get("operation") in _COPYING_OPERATIONS
        unlogged_file = LoggedFile("", (first_time - 1,), math.inf if is_copy else 0)
        removed = [files.pop(unquote(action["path"]), unlogged_file) for action in removes]
        added = [_convert_add(action, time) for action in adds]
        files.update((file.name, file) for file in added)
        if removed and not is_copy and "predicate" not in (info.get("operationParameters") or ()):
            removed = [unlogged_file]  # An unconditional overwrite copies no row.
        removed = [file._replace(times=dict(_iterate_times(file))) for file in removed]
        yield Commit((time,), added, removed, may_insert=not is_copy)


def _iterate_times(file: LoggedFile) -> Iterator[tuple[str, ValueRange]]:
    for (column, kind), bounds in file.ranges.items():
        with suppress(ValueError):  # The log has dates and timestamps as strings, without a type.
            if kind is str:
                yield column, ValueRange(*map(_parse_time, bounds))


def _parse_time(text: str) -> int:
    time = datetime.fromisoformat(text)
    return round(1e6 * time.replace(tzinfo=time.tzinfo or UTC).timestamp())


def _convert_add(action: dict[str, Any], time: int) -> LoggedFile:
    statistics = json.loads(action.get("stats") or "{}")
    lowers, uppers = (statistics.get(key) or {} for key in ("minValues", "maxValues"))
    ranges: dict[Hashable, tuple[Any, Any]] = {
        (column, kind): (lower, uppers[column])
        for column, lower in lowers.items()
        for kind in (str, int | float)
        if isinstance(lower, kind) and isinstance(uppers.get(column), kind)
    }
    return LoggedFile(unquote(action["path"]), (time,), statistics.get("numRecords") or 1, ranges)
