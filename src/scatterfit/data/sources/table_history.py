"""Follows the rows of a table through the commits that rewrite its files.

A log lists the files that a commit adds and removes, but not which replaces which. A copy keeps
most of the column bounds of its source, so these pair them.
"""

import sys
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

from scatterfit.data.sources.snapshots import LiveFile, ValueRange
from scatterfit.data.sources.table_times import (
    Order,
    Removal,
    find_corrected_orders,
    list_time_columns,
)


class LoggedFile(NamedTuple):
    """A file that a commit adds or removes."""

    name: str
    order: Order
    """That of the commit that added it."""
    row_count: float
    ranges: Mapping[Any, tuple[Any, Any]] = {}
    """The lowest and the highest value of each column. Values with one key are comparable."""
    times: Mapping[str, ValueRange] = {}
    """Like `LiveFile.ranges`. Only a removed file needs them."""

    def list_bounds(self) -> list[Hashable]:
        return [(key, *bound) for key, bounds in self.ranges.items() for bound in enumerate(bounds)]


class Commit(NamedTuple):
    order: Order
    added: list[LoggedFile]
    removed: list[LoggedFile]
    may_insert: bool = True


def apply_history(files: Sequence[LiveFile], commits: Iterable[Commit]) -> list[LiveFile]:
    """Set the fields of `files` that follow from `commits`, which are given oldest first."""
    orders: dict[str, Order] = {}
    oldest_orders: dict[str, Order] = {}
    removals: dict[str, list[Removal]] = defaultdict(list)
    row_counts: dict[str, int] = {}
    deleted_counts: dict[int, int] = {}
    for order, added, removed, may_insert in commits:
        row_counts.update((file.name, int(file.row_count)) for file in added)
        deleted_count = sum(f.row_count for f in removed) - sum(f.row_count for f in added)
        if not may_insert and deleted_count > 0:
            deleted_counts[order[0]] = int(min(deleted_count, sys.maxsize))
        sources = [file._replace(order=orders.get(file.name, file.order)) for file in removed]
        for file in sources:
            for column, times in file.times.items():
                removals[column].append(Removal(file.order, order, times))
        for file in added:
            orders.setdefault(file.name, file.order)  # A restored file keeps its position.
        if sources:
            copies = _exclude_new_files(added, sources) if may_insert else added
            orders.update(_match_sources(copies, sources))
        if removed and not may_insert:
            oldest_order = min(oldest_orders.get(file.name, file.order) for file in removed)
            oldest_orders.update((file.name, oldest_order) for file in added)
    origins = [orders.get(file.name, file.commit_order) for file in files]
    corrections = (
        find_corrected_orders(list(zip(origins, ranges, strict=True)), removals[column])
        for column, ranges in list_time_columns(files).items()
    )
    origins = next(filter(None, corrections), origins)
    deletions = tuple(deleted_counts.items())
    return [
        file._replace(
            origin_order=order,
            oldest_order=oldest_orders.get(file.name, ()),
            row_count=row_counts.get(file.name, 0),
            deletions=deletions if file.name in oldest_orders else (),
        )
        for file, order in zip(files, origins, strict=True)
    ]


def _exclude_new_files(added: list[LoggedFile], removed: list[LoggedFile]) -> list[LoggedFile]:
    """A file is no copy if all its values of a column exceed those of all removed files."""
    max_uppers: dict[Hashable, Any] = {}
    for file in removed:
        for key, (_, upper) in file.ranges.items():
            max_uppers[key] = max(upper, max_uppers.get(key, upper))
    return [
        file
        for file in added
        if not any(lower > max_uppers.get(key, lower) for key, (lower, _) in file.ranges.items())
    ]


def _match_sources(
    added: list[LoggedFile], removed: list[LoggedFile]
) -> Iterator[tuple[str, Order]]:
    """Yield the added files that are copies, each with the order of its source.

    Rows beyond the number of the removed ones are new, as in an upsert. They are taken to be in
    the files that resemble a removed one least.
    """
    orders: dict[Hashable, set[Order]] = defaultdict(set)
    for file in removed:
        for bound in file.list_bounds():
            orders[bound].add(file.order)
    unique_orders = {bound: min(values) for bound, values in orders.items() if len(values) == 1}
    newest_order = max(file.order for file in removed)

    def find_source(file: LoggedFile) -> tuple[int, Order]:
        counts = Counter(filter(None, map(unique_orders.get, file.list_bounds())))
        return max(((count, order) for order, count in counts.items()), default=(0, newest_order))

    remaining_count = sum(file.row_count for file in removed)
    matches = [(*find_source(file), file.name, file.row_count) for file in added]
    for _, order, name, row_count in sorted(matches, reverse=True):
        remaining_count -= row_count
        if remaining_count >= 0:
            yield name, order
