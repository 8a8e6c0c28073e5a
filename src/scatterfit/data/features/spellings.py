"""Finds spellings such as `007` and `7`, or `NA` and an empty value, that one file has merged."""

from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy import uint64
from numpy.typing import NDArray

from scatterfit.config.features import FeatureSpec
from scatterfit.core.rows import HashColumn, ValueSample
from scatterfit.data.features import notations
from scatterfit.data.features.column_kernels import hash_strings
from scatterfit.data.features.spelling_codes import (
    CODE_SHIFT,
    KEY_COLUMN_SHIFT,
    KEY_HASH_MASK,
    PART_MASK,
    Codes,
    Keys,
    list_keys,
)
from scatterfit.data.hash_columns import mark_entries

MAX_SAMPLED_INTEGER_COUNT = 32


class ObservedSpellings(NamedTuple):
    """One of `RowBatch.observations`. Its keys count the columns in the order of their names."""

    file_name: str
    keys: Keys


class SpellingObserver:
    """Reports the spellings of the columns of `FeatureSpec.watched_notations` in one file."""

    def __init__(self, features: FeatureSpec, file_name: str, coded_names: Collection[str]) -> None:
        """`coded_names` are the fields whose codes a parser computes."""
        self._features = features
        self._file_name = file_name
        self._templates = {
            name: index << KEY_COLUMN_SHIFT | KEY_HASH_MASK * bool(mask & notations.LISTS_INTEGERS)
            for index, (name, mask) in enumerate(sorted(features.watched_notations.items()))
        }
        self._hash_keys = {f.name: f.hash_key for f in features.fields if f.kind == "categorical"}
        names = self._templates.keys() & coded_names
        self._field_templates = np.array(
            [
                self._templates[f.name] if f.kind == "categorical" and f.name in names else -1
                for f in (features.scalar_fields if names else ())
            ],
            np.int64,
        )

    def observe_codes(self, codes: Codes, hashes: NDArray[np.uint32]) -> list[ObservedSpellings]:
        """Return the spellings of `coded_names`. `list_keys` describes the arguments."""
        if not len(self._field_templates):
            return []
        return [ObservedSpellings(self._file_name, list_keys(codes, hashes, self._field_templates))]

    def observe_columns(
        self, columns: Mapping[int, HashColumn], rows: NDArray[np.uint32]
    ) -> Iterator[ObservedSpellings]:
        """Like `observe_codes`, for `rows` of the `columns`, which are by field index."""
        for field_index, (indices, hashes, codes, *_) in columns.items():
            # Most columns have no integer and no null, and only entry 0 has a code.
            if codes is None or not (codes[1:].any() or indices.min() == 0):
                continue
            is_used = np.zeros(len(codes), np.bool_)
            mark_entries(indices, rows, is_used)
            templates = self._field_templates[field_index : field_index + 1]
            keys = list_keys(
                codes[is_used].reshape(1, -1), hashes[is_used].reshape(-1, 1), templates
            )
            yield ObservedSpellings(self._file_name, keys)

    def observe_strings(
        self, name: str, offsets: NDArray[np.int64], data: NDArray[np.uint8]
    ) -> ObservedSpellings:
        """Return the spellings of another column."""
        mask = notations.get_value_mask(self._features, name, refuses_lists=False)
        results = hash_strings(self._hash_keys.get(name, 0), mask, offsets, data, False)
        hashes = results.astype(np.uint32).reshape(-1, 1)
        templates = np.array([self._templates[name]], np.int64)
        keys = list_keys(extract_codes(results).reshape(1, -1), hashes, templates)
        return ObservedSpellings(self._file_name, keys)


def extract_codes(results: NDArray[uint64]) -> Codes:
    """Return the spelling codes in results of `hash_strings`, or in the flags of a sample."""
    return (results >> CODE_SHIFT).astype(np.uint16)


def needs_integer_list(writers: Sequence[ValueSample]) -> bool:
    """Return whether tasks should report the integers of a column, given its sampled files.

    That is cheap for a few integers, and necessary if codes alone would refuse a sampled file.
    """
    spellings: set[int] = set()
    for writer in writers:
        records = writer.records[writer.flags & notations.INTEGER_NOTATIONS != 0]
        codes = set(extract_codes(records[:, 0]).tolist())
        if len({code & PART_MASK for code in codes}) < len(codes):
            return True
        if len(spellings) <= MAX_SAMPLED_INTEGER_COUNT:
            spellings.update(records[:, 2].tolist())
    return len(spellings) <= MAX_SAMPLED_INTEGER_COUNT


def find_merged_notations(records: NDArray[uint64]) -> int:
    """Return the notations that must keep their spelling for `ValueSample.records` to differ."""
    flags = records[:, 0].view(np.int64)
    _, canonical, spelled = records.T
    is_rewritten = canonical != spelled
    if not is_rewritten.any():
        return 0
    is_missing = flags & notations.MISSING != 0
    rows = np.flatnonzero((flags != 0) & ~is_missing)
    rows = rows[np.argsort(canonical[rows])]
    left, right = rows[:-1], rows[1:]
    is_merged = (canonical[left] == canonical[right]) & (spelled[left] != spelled[right])
    merged = np.isin(canonical, canonical[left[is_merged]]) & is_rewritten
    markers = int(np.bitwise_or.reduce(flags[is_missing])) & ~notations.CLASS_MASK
    if is_rewritten[is_missing].all():
        markers &= markers - 1  # Without empty values, the first marker is the writer's null.
    return int(np.bitwise_or.reduce(flags[merged])) | markers & notations.NULL_WORDS
