"""Selects the files of a table's snapshot by a pattern, and orders them by time.

The directories of a file say little: a writer may omit or hash them, and they change with the
table's partition fields. So `key=value` in a pattern selects by the values in the table's metadata.
"""

import struct
from collections.abc import Hashable, Iterator, Sequence
from contextlib import suppress
from datetime import UTC, datetime
from decimal import Decimal
from fnmatch import fnmatchcase
from functools import cache
from itertools import takewhile
from urllib.parse import unquote, unquote_plus

from scatterfit.data.schema import format_partition_value, parse_partitions
from scatterfit.data.sources.patterns import has_wildcard, strip_directory
from scatterfit.data.sources.snapshots import LiveFile, Snapshot
from scatterfit.errors import InvalidInputError

_ANY_PATH = {"*", "**", "data", "*.parquet"}
_NULL_SPELLINGS = (format_partition_value(None), "null")


def is_partition_pattern(patterns: Sequence[str], directory: str) -> bool:
    """Return whether `patterns` select from a table in `directory`, whatever its paths are."""
    prefix = list(takewhile(lambda pattern: "=" not in pattern, patterns))
    keys = parse_keys(patterns)
    if "**" not in prefix:
        return bool(keys) or _ANY_PATH.issuperset(prefix)
    # `**/region=eu` and `**/clicks` do not mean the tables in `region=us/` and `users/`.
    return _ANY_PATH.issuperset(prefix) and keys.isdisjoint(parse_partitions(directory))


def parse_keys(patterns: Sequence[str]) -> set[str]:
    """Return the key of each `key=value` of `patterns`."""
    return {unquote(pattern.partition("=")[0]) for pattern in patterns if "=" in pattern}


class PartitionIndex:
    """The live files of the table `root`, for any number of patterns."""

    def __init__(self, root: str, snapshot: Snapshot) -> None:
        self._root = root
        self.files = snapshot.files
        self._type_names = {field.name: str(field.type) for field in snapshot.schema}
        self._parse_value = cache(lambda key, text: _parse_value(text, self._type_names.get(key)))
        self._indices: dict[str, dict[Hashable, set[int]]] = {}
        """For each key and each of its typed values, indices into `files`."""
        self._spellings: dict[str, set[tuple[str, Hashable]]] = {}
        """For each key, the texts that a wildcard can match, with their typed values."""
        self._unpartitioned_indices: dict[str, set[int]] = {}
        for index, file in enumerate(self.files):
            for key, spelling, value in self._iterate_values(file):
                self._indices.setdefault(key, {}).setdefault(value, set()).add(index)
                self._spellings.setdefault(key, set()).add((spelling, value))

    def has_keys(self, patterns: Sequence[str]) -> bool:
        """Return whether each `key=value` of `patterns` names a partition field of the table."""
        keys = parse_keys(patterns).difference(self._indices)
        return all(any(key in file.bounds for file in self.files) for key in keys)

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

    def _iterate_values(self, file: LiveFile) -> Iterator[tuple[str, str, Hashable]]:
        """Yield each key by which a pattern can select `file`, a spelling and the typed value."""
        for key, text in file.partition.items():
            for spelling in (format_partition_value(text), *filter(None, [text])):
                yield key, spelling, self._parse_value(key, text)
        for key, text in parse_partitions(file.name.removeprefix(self._root)).items():
            value = self._parse_value(key, text)
            if key in file.partition or key in file.bounds:
                if value == self._parse_value(key, file.partition.get(key)):
                    yield key, text, value
            elif key not in self._type_names:  # The former name of a renamed column.
                yield key, text, value

    def _select_indices(self, key: str, pattern: str) -> set[int]:
        """Return the files that may have rows whose value of `key` matches `pattern`."""
        candidates = self._get_unpartitioned_indices(key)
        indices = self._indices.get(key, {})
        if has_wildcard(pattern):
            spellings = self._spellings.get(key, ())
            matches = {v for text, v in spellings if text == pattern or fnmatchcase(text, pattern)}
            return candidates.union(*(indices[value] for value in matches))
        # It means one value: encoded as by Hive, or else literal, or else encoded as by Iceberg.
        texts = [unquote(pattern), pattern, unquote_plus(pattern)]
        values = [self._parse_value(key, text) for text in texts]
        values += [None] * (pattern in (*_NULL_SPELLINGS, ""))
        selection = next((indices[value] for value in values if value in indices), set())
        return selection | {
            index for index in candidates if self._may_contain(index, key, texts[0])
        }

    def _may_contain(self, index: int, key: str, text: str) -> bool:
        """Return False if the bounds of a file exclude the time `text`."""
        bounds = self.files[index].bounds.get(key, (text, text))
        lower, upper, value = (str(self._parse_value(key, other)) for other in (*bounds, text))
        return lower <= value <= upper

    def _match_path(self, file: LiveFile, globs: Sequence[str]) -> bool:
        """A name that starts with "_" is not hidden here, because the snapshot has the file."""
        components = file.name.removeprefix(self._root).split("/")
        return strip_directory(globs, components, is_hidden_skipped=False) == []


def _parse_value(text: str | None, type_name: str | None) -> Hashable:
    """Return equal results for all spellings of one value of the Arrow type `type_name`."""
    if not (text and type_name):
        return text
    with suppress(ValueError, ArithmeticError):  # Such a text equals no value of the type.
        if type_name.startswith(("date", "timestamp")):
            time = datetime.fromisoformat(text)
            return time.astimezone(UTC) if time.tzinfo else time.replace(tzinfo=UTC)
        if type_name.startswith(("int", "decimal")) and Decimal(text).is_finite():
            return Decimal(text)
        if type_name in ("float", "double"):
            return struct.pack(type_name[0], float(text))
    return text.lower() if type_name == "bool" else text
