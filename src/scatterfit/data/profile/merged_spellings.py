"""Fails a run if one file has two spellings of a value that the sampled rules merge.

The facts are unions of sets, so the verdict does not depend on batches, tasks or shards.
"""

import zlib
from collections import defaultdict
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np

from scatterfit.config.features import FeatureSpec
from scatterfit.core.rows import RowBatch
from scatterfit.data.features import notations
from scatterfit.data.features.columns import get_features
from scatterfit.data.features.spelling_codes import (
    KEY_GROUP_SHIFT,
    KEY_HASH_MASK,
    LETTER_VARIANT,
    MISSING_GROUP,
    PART_BIT_COUNT,
    PART_MASK,
    Keys,
)
from scatterfit.data.features.spellings import ObservedSpellings
from scatterfit.data.profile.interface import ProfiledRun, ProfiledTask, ProfileMember
from scatterfit.data.schema import find_partition_values
from scatterfit.errors import InvalidInputError

MAX_GROUP_KEY_COUNT = 1024
"""The integers of a group are compared only if it has fewer distinct spellings than this."""
_MAX_PENDING_KEY_COUNT = 1 << 18


class _Facts(msgspec.Struct, array_like=True):
    keys: bytes
    """The result of `_merge_keys` for all files."""
    file_tables: list[bytes]
    """For each task, a compressed map from a file name to its keys without hashes."""


class _SpellingCollector:
    def __init__(self, features: FeatureSpec) -> None:
        self._features = features
        self._parts: list[Keys] = []
        self._pending_count = 0
        self._file_keys = defaultdict[str, set[int]](set)

    def add_rows(self, batch: RowBatch) -> None:
        for item in batch.observations:
            if isinstance(item, ObservedSpellings) and len(item.keys):
                self._file_keys[item.file_name].update((item.keys & ~KEY_HASH_MASK).tolist())
                self._parts.append(item.keys)
                self._pending_count += len(item.keys)
        if self._pending_count > _MAX_PENDING_KEY_COUNT:
            self._parts = [_merge_keys(self._parts)]
            self._pending_count = 0

    def get_value(self) -> _Facts | None:
        """Raises `InvalidInputError` if this task's rows suffice, before the run has cost more."""
        if not self._parts:
            return None
        table = zlib.compress(msgspec.msgpack.encode(self._file_keys, order="sorted"))
        facts = _Facts(_merge_keys(self._parts).tobytes(), [table])
        _check_facts(facts, self._features)
        return facts


class _Spellings(ProfileMember[_Facts]):
    name = "spellings"
    value_type = _Facts

    def create_counter(self, task: ProfiledTask) -> _SpellingCollector | None:
        features = get_features(task.data)
        return _SpellingCollector(features) if features.watched_notations else None

    def merge_values(self, values: Sequence[_Facts]) -> _Facts:
        keys = _merge_keys([np.frombuffer(facts.keys, np.int64) for facts in values])
        return _Facts(keys.tobytes(), [table for facts in values for table in facts.file_tables])

    def finish_value(self, value: _Facts, run: ProfiledRun) -> None:
        _check_facts(value, get_features(run.data))


SPELLINGS = _Spellings()


def _merge_keys(parts: Sequence[Keys]) -> Keys:
    """Return the lowest `MAX_GROUP_KEY_COUNT` distinct keys of each column and group."""
    keys = np.unique(np.concatenate(parts))
    ranks = np.arange(len(keys)) - keys.searchsorted(keys >> KEY_GROUP_SHIFT << KEY_GROUP_SHIFT)
    return keys[ranks < MAX_GROUP_KEY_COUNT]


def _find_mixed_variants(keys: Iterable[int], shift: int) -> dict[int, set[int]]:
    """Return the variants of each `key >> shift` that has several."""
    variants = defaultdict[int, set[int]](set)
    for key in keys:
        variants[key >> shift].add(key & PART_MASK)
    return {prefix: variants[prefix] for prefix in sorted(variants) if len(variants[prefix]) > 1}


def _check_facts(facts: _Facts, features: FeatureSpec) -> None:
    keys = np.frombuffer(facts.keys, np.int64)
    prefixes = _find_mixed_variants(set((keys & ~KEY_HASH_MASK).tolist()), KEY_GROUP_SHIFT)
    if not prefixes:
        return
    names = sorted(features.watched_notations)
    variants = defaultdict[tuple[int, str], set[int]](set)
    for table in facts.file_tables:
        for file_name, file_keys in msgspec.msgpack.decode(zlib.decompress(table)).items():
            for key in file_keys:
                if (prefix := key >> KEY_GROUP_SHIFT) in prefixes:
                    partitions = find_partition_values(file_name, [names[prefix >> PART_BIT_COUNT]])
                    variants[prefix, "" if partitions else file_name].add(key & PART_MASK)
    first_files: dict[tuple[int, frozenset[int]], str] = {}
    for (prefix, file_name), file_variants in sorted(variants.items()):
        if len(file_variants) > 1:
            first_files.setdefault((prefix, frozenset(file_variants)), file_name)
    for (prefix, mixed), file_name in first_files.items():
        name = names[prefix >> PART_BIT_COUNT]
        watched = features.watched_notations[name]
        if prefix & PART_MASK == MISSING_GROUP:
            spellings = _describe_merged_nulls(mixed, watched)
        else:
            group_keys = keys[keys >> KEY_GROUP_SHIFT == prefix]
            spellings = _describe_merged_integers(mixed, watched, group_keys)
        if spellings:
            raise InvalidInputError(
                f"{file_name or 'the partition directories'}: column {name!r} has {spellings} "
                f'outside the sample of data.train. Set data.spellings."{name}" to "distinct" if '
                'they are two values, or to "equal" if they are one'
            )


def _describe_merged_nulls(variants: frozenset[int], watched: int) -> str | None:
    """The lowest variant is the writer's null, as in `find_merged_notations`."""
    for variant in sorted(variants)[1:]:
        marker = notations.MISSING_NOTATIONS[variant - 1].decode()
        if notations.NOTATIONS[marker] & watched:
            return f"both {marker} and another missing value"
    return None


def _describe_merged_integers(variants: frozenset[int], watched: int, keys: Keys) -> str | None:
    """`variants` are those of one file, and `keys` those of the group in all files."""
    if not watched & notations.PADDED_INTEGER:
        variants &= {0, LETTER_VARIANT}
    if not watched & notations.BOOLEAN_LETTER:
        variants -= {LETTER_VARIANT}
    if watched & notations.LISTS_INTEGERS and len(keys) < MAX_GROUP_KEY_COUNT:
        by_value = _find_mixed_variants(keys.tolist(), PART_BIT_COUNT).values()
        variants = max((variants & mixed for mixed in by_value), key=len, default=frozenset())
    if len(variants) < 2:
        return None
    if LETTER_VARIANT in variants:
        return "the letter f or t beside integers, which would equal 0 or 1,"
    return "integers with different numbers of leading zeros, like 007 and 7,"
