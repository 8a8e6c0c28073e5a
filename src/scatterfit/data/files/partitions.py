"""Selects the files of a table's snapshot by a pattern, and orders them by time.

The directories of a file say little: a writer may omit or hash them, and they change with the
table's partition fields. So `key=value` in a pattern selects by the values in the table's metadata.
"""

import re
from collections.abc import Iterator, Sequence
from fnmatch import fnmatchcase
from urllib.parse import unquote

from scatterfit.data.files.patterns import get_natural_sort_key, has_wildcard, strip_directory
from scatterfit.data.files.snapshots import LiveFile
from scatterfit.data.schema import format_partition_value
from scatterfit.errors import InvalidInputError

_ANY_PATH = {"*", "**", "data", "*.parquet"}
_TIME_FIELD = re.compile(
    r"(.*_)?(y|year|m|month|week|d|day|date|dt|ds|h|hr|hour|minute|time|timestamp|ts)(_.*)?"
)
_DATE_VALUE = re.compile(r"\d{4}-\d\d-\d\d")


class PartitionIndex:
    """The live files of the table `root`, for any number of patterns."""

    def __init__(self, root: str, files: Sequence[LiveFile], column_names: set[str]) -> None:
        self._root = root
        self.files = files
        self._indices: dict[str, dict[str, set[int]]] = {}
        """For each key and each spelling of its values, indices into `files`."""
        self._unpartitioned_indices: dict[str, set[int]] = {}
        for index, file in enumerate(self.files):
            for key, spelling in _iterate_spellings(file, column_names):
                self._indices.setdefault(key, {}).setdefault(spelling, set()).add(index)

    def select_files(self, patterns: Sequence[str]) -> list[LiveFile]:
        """Return the files for the components of a pattern below the root.

        Raises `InvalidInputError` if only some of the rows of a file may be in the partitions.
        """
        pairs = [pattern.split("=", 1) for pattern in patterns if "=" in pattern]
        conditions = [(unquote(key), value) for key, value in pairs if value != "*"]
        selections = [self._select_indices(key, value) for key, value in conditions]
        indices = set.intersection(*selections) if selections else set(range(len(self.files)))
        if not all("=" in pattern or pattern in _ANY_PATH for pattern in patterns):
            globs = ["**" if "=" in p or (pairs and p in _ANY_PATH) else p for p in patterns]
            indices = {index for index in indices if self._match_path(self.files[index], globs)}
        for key, value in conditions:
            if unpartitioned := indices & self._get_unpartitioned_indices(key):
                raise InvalidInputError(
                    f"{self._root}: {key}={value} cannot select rows of "
                    f"{self.files[min(unpartitioned)].name}, which is not partitioned by {key!r}; "
                    "use the whole table with data.filter, or rewrite the table's files"
                )
        return [self.files[index] for index in sorted(indices)]

    def _get_unpartitioned_indices(self, key: str) -> set[int]:
        if key not in self._unpartitioned_indices:
            groups = self._indices.get(key, {}).values()
            self._unpartitioned_indices[key] = set(range(len(self.files))).difference(*groups)
        return self._unpartitioned_indices[key]

    def _select_indices(self, key: str, value: str) -> set[int]:
        """Return the files that may have rows with `value`."""
        candidates = self._get_unpartitioned_indices(key)
        spellings = self._indices.get(key, {})
        if has_wildcard(value):
            matches = [text for text in spellings if text == value or fnmatchcase(text, value)]
            return candidates.union(*(spellings[text] for text in matches))
        text = unquote(value)
        bounds = {index: self.files[index].bounds.get(key, (text, text)) for index in candidates}
        indices = {index for index, (lower, upper) in bounds.items() if lower <= text <= upper}
        return indices | spellings.get(value, set())

    def _match_path(self, file: LiveFile, globs: Sequence[str]) -> bool:
        """A name that starts with "_" is not hidden here, because the snapshot has the file."""
        components = file.name.removeprefix(self._root).split("/")
        return strip_directory(globs, components, is_hidden_skipped=False) == []


def _iterate_spellings(file: LiveFile, column_names: set[str]) -> Iterator[tuple[str, str]]:
    """Yield the keys and values by which a pattern can select `file`."""
    for key, value in file.partition.items():
        yield key, format_partition_value(value)
        if value:
            yield key, value
    for directory in file.name.split("/")[:-1]:
        key, separator, value = directory.partition("=")
        # A directory keeps its name when another column gets the name of its key.
        if separator and (key in file.partition or key not in column_names):
            yield key, value


def get_time_order(file: LiveFile) -> tuple[object, ...]:
    """Time partitions come first, because a rewritten file is newer than its rows."""
    partition = {key: lower for key, (lower, _) in file.bounds.items()} | file.partition
    values = {key.lower(): value or "" for key, value in partition.items()}
    dates = [value for value in values.values() if _DATE_VALUE.match(value)]
    times = [value for key, value in values.items() if _TIME_FIELD.fullmatch(key)]
    time_key = get_natural_sort_key("/".join(dates + times))
    return time_key, file.commit_order, get_natural_sort_key(file.name)
