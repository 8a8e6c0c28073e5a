"""Adds the columns of lookup tables to the selected columns of a batch."""

from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig, Format
from scatterfit.config.lookups import find_lookup
from scatterfit.core.lookups import HAS_KEY, IS_MATCHED, IS_UNREQUESTED, UNKNOWN_ROW, LookupRows
from scatterfit.data.arrow.columns import ColumnTypeError
from scatterfit.data.lookups.keys import (
    HIGH,
    MAX_TIME,
    NO_TIME,
    Integers,
    KeyColumnError,
    Keys,
    compute_keys,
    convert_key_times,
    detect_time_kind,
    find_finer_epoch,
)
from scatterfit.data.schema import list_job_inputs, list_lookup_columns
from scatterfit.errors import InvalidInputError

_KIND_NAMES = {"instant": "dates or timestamps", "number": "plain numbers"}


class Attachment(NamedTuple):
    """What the tables have for the rows of one batch."""

    arrays: dict[str, pa.Array]
    """By the job's name of each column, such as `item.price`."""
    flags: NDArray[np.uint8]
    """By row and lookup, in the order of `list_lookup_columns`."""
    keys: dict[str, Keys]

    def select_keys(self, names: Sequence[str], rows: Integers) -> NDArray[np.int64]:
        """Return `RowBatch.lookup_keys`. A lookup whose columns the rows supply has no keys."""
        keys = np.zeros((len(rows), len(names), 3), np.int64)
        for index, name in enumerate(names):
            if name in self.keys:
                is_all = len(rows) == len(self.flags)
                keys[:, index] = self.keys[name] if is_all else self.keys[name].take(rows, axis=0)
        return keys


class LookupAttacher:
    """Looks up the rows of one file or frame."""

    def __init__(
        self,
        config: DataConfig,
        tables: Mapping[str, LookupRows],
        has_label: bool,
        file_name: str,
        partition_names: Collection[str],
    ) -> None:
        """`config` is a result of `bind_lookups`. Directories give `partition_names`."""
        self._config = config
        self._tables = {name: tables[name] for name in list_lookup_columns(config, has_label)}
        self._file_name = file_name
        self._is_time_partition = config.time in partition_names
        self._job_names: dict[str, list[str]] = {name: [] for name in self._tables}
        self.formats: dict[str, Format] = {}
        """By the job's name of each column, the format of its table."""
        for job_name in list_job_inputs(config, has_label):
            if name := find_lookup(config, job_name):
                self._job_names[name].append(job_name)
                self.formats[job_name] = tables[name].file_format

    def look_up_rows(self, key_arrays: Mapping[str, pa.Array]) -> Attachment:
        """`key_arrays` has the columns of `list_key_names`."""
        arrays: dict[str, pa.Array] = {}
        flags = []
        keys = {name: self._compute_keys(name, key_arrays) for name in self._tables}
        for name, table in self._tables.items():
            table_keys = keys[name]
            indices = table.search_keys(table_keys)
            names = {job_name: job_name.partition(".")[2] for job_name in self._job_names[name]}
            columns = table.take_columns(indices, list(names.values()))
            arrays |= {job_name: columns[column] for job_name, column in names.items()}
            flags.append(
                np.uint8(HAS_KEY) * (table_keys[:, HIGH] != 0)
                | np.uint8(IS_MATCHED) * (indices >= 0)
                | np.uint8(IS_UNREQUESTED) * (indices == UNKNOWN_ROW)
            )
        return Attachment(arrays, np.column_stack(flags), keys)

    def _compute_keys(self, name: str, arrays: Mapping[str, pa.Array]) -> Keys:
        lookup = self._config.lookups[name]
        times: Integers | int = MAX_TIME
        if lookup.time is not None and self._config.time is not None:
            times = self._convert_times(name, arrays[self._config.time])
        try:
            return compute_keys([arrays[key] for key in lookup.keys], times)
        except KeyColumnError as error:
            column = list(lookup.keys)[error.column_index]
            raise InvalidInputError(
                f"{self._file_name}: data.lookups.{name}.keys: column {column!r} {error}"
            ) from None

    def _convert_times(self, name: str, array: pa.Array) -> Integers:
        """An invalid time is missing, as everywhere, unless all times have the other kind."""
        kind = self._tables[name].time_kind or "instant"
        subject = f"{self._file_name}: data.time {self._config.time!r}"
        try:
            times, is_valid = convert_key_times(array, kind, self._is_time_partition)
        except ColumnTypeError as error:
            raise InvalidInputError(f"{subject} {error}") from None
        max_time = self._tables[name].max_time if kind == "number" else None
        if max_time is not None and (number := find_finer_epoch(array, max_time)):
            raise InvalidInputError(
                f"{subject} has numbers from {number:.0f}, which are far beyond all times of "
                f"data.lookups.{name}.time, so every row would get its latest version; derive "
                "times of one unit, such as to_timestamp(seconds) and epoch_ms(milliseconds)"
            )
        if is_valid.all() or (times != NO_TIME).any() or self._tables[name].time_kind is None:
            return times
        if other_kind := detect_time_kind(array, self._is_time_partition):
            raise InvalidInputError(
                f"{subject} has {_KIND_NAMES[other_kind]}, but data.lookups.{name}.time has "
                f"{_KIND_NAMES[kind]}; for epoch numbers, name a derived column such as "
                "to_timestamp(seconds) or epoch_ms(milliseconds)"
            )
        return times
