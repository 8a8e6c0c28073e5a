"""Computes `data.time` from partitions or rows, before inspection has chosen any type."""

from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.features import FeatureSpec, create_column_fields
from scatterfit.config.lookups import list_read_lookups
from scatterfit.config.sql.program import list_steps
from scatterfit.core.input_files import FileRange, FileSource, InputFile, TimeKind
from scatterfit.core.rows import RowBatch
from scatterfit.data.arrow.flattened_members import FlattenedRowsError
from scatterfit.data.arrow.row_times import Times, convert_times
from scatterfit.data.date_notations import parse_partition_time
from scatterfit.data.expressions.typed_calls import call_with_types
from scatterfit.data.features.columns import ExpressionError, get_columns, get_features
from scatterfit.data.formats.interface import RowRequest
from scatterfit.data.formats.time_bounds import TimeBounds
from scatterfit.data.reader import RangeReader, list_whole_ranges
from scatterfit.data.schema import (
    copy_format_rules,
    find_partition_values,
    fold_name,
    list_source_names,
    list_time_sources,
    name_criteo_columns,
)
from scatterfit.data.sources.reading import map_ahead
from scatterfit.data.sources.snapshots import LiveFile
from scatterfit.errors import InvalidInputError

HEAD_SIZE = 32 << 10
CONCURRENCY = 16

_LABEL_NAME = "the constant label"
_KINDS: tuple[TimeKind, ...] = ("instant", "number")


class TimeReader:
    """Reads only the times of files. Thread-safe."""

    def __init__(self, config: DataConfig, source: FileSource) -> None:
        # The filter may drop the rows on which a derived time fails.
        self._config = isolate_time(
            config, config.filter if config.time in config.derived else None
        )
        self._source = source

    def read_times(self, file: InputFile, kind: TimeKind, size: int) -> Times:
        """Return the times in the first `size` stored bytes. Those of another kind are NaN."""
        file = replace(file, time_kind=kind, time_range=None, excluded_intervals=())
        part = FileRange(0, 0, min(size, file.size))

        def read_part(config: DataConfig) -> Times:
            request = _create_request(config)._replace(reads_heads=size < file.size)
            cursor = RangeReader([file], request, self._source).open_cursor(part)
            return _collect_times(cursor.read_rows(0, part.end))

        try:
            return call_with_types(read_part, self._config)
        except FlattenedRowsError:  # Only a reader with the time ranges can refuse those rows.
            return call_with_types(read_part, replace(self._config, filter=None))

    def read_small_files(self, files: Sequence[InputFile], kind: TimeKind) -> list[Times]:
        """Like `read_times` for each whole file. A file that the others' types do not fit is read
        again with its own."""
        files = [replace(f, time_kind=kind, time_range=None, excluded_intervals=()) for f in files]

        def read_files(config: DataConfig) -> dict[InputFile, Times]:
            reader = RangeReader(files, _create_request(config), self._source)
            contents = map(list, reader.iterate_small_files(list_whole_ranges(files)))
            return {
                file: _collect_times(batches)
                for file, batches in zip(files, contents, strict=True)
                if not any(batch.skipped_row_count for batch in batches)
            }

        times = {}
        with suppress(InvalidInputError):
            times = call_with_types(read_files, self._config)
        others = [file for file in files if file not in times]
        results = map_ahead(lambda f: self.read_times(f, kind, f.size), others, CONCURRENCY)
        times.update(zip(others, results, strict=True))
        return [times[file] for file in files]


def _create_request(config: DataConfig) -> RowRequest:
    return RowRequest(config, get_columns(config)._replace(has_times=True, allows_time_gaps=True))


def _collect_times(batches: Iterable[RowBatch]) -> Times:
    return np.concatenate([np.empty(0), *(b.times for b in batches if b.times is not None)])


def has_column(file: InputFile, name: str, config: DataConfig, source: FileSource) -> bool:
    """Return whether `file` can be opened with the column `name`, or with those that derive it."""
    config = isolate_time(replace(config, time=name, optional_columns=()), None)
    config = replace(config, time=None)
    file = replace(file, time_kind=None, time_range=None, excluded_intervals=())
    reader = RangeReader([file], RowRequest(config, get_columns(config)), source)
    try:
        reader.open_cursor(FileRange(0, 0, 0)).describe_layout()
    except ExpressionError:
        return True
    except InvalidInputError:
        return False
    return True


def has_time_column(files: Sequence[InputFile], config: DataConfig, source: FileSource) -> bool:
    """Return whether any of `files` has rows with the columns of `data.time`."""
    reader = TimeReader(replace(config, filter=None), source)

    def test_file(file: InputFile) -> bool:
        if not (file.size and has_column(file, str(config.time), config, source)):
            return False
        try:
            return len(reader.read_times(file, "instant", HEAD_SIZE)) > 0
        except FlattenedRowsError:  # The job's filter may drop those rows.
            return True

    return any(map_ahead(test_file, files, CONCURRENCY))


def compute_partition_times(
    files: Sequence[InputFile],
    config: DataConfig,
    live_files: Mapping[str, LiveFile],
    source: FileSource,
) -> list[TimeBounds | None]:
    """Return the time of each file whose partitions determine it, and that does not store it."""
    names = list_time_sources(config)
    reader = TimeReader(config, source)

    def confirm_bounds(item: tuple[InputFile, TimeBounds | None]) -> TimeBounds | None:
        file, bounds = item
        partition = live_files[file.name].partition if file.name in live_files else {}
        if bounds is None or {*map(fold_name, names)} <= {*map(fold_name, partition)}:
            return bounds
        renamed = replace(file, name=file.name.rpartition("/")[2], key=file.path)
        is_stored = any(has_column(renamed, name, config, source) for name in names)
        return None if is_stored and not _repeats_directory(file, config, reader) else bounds

    bounds = _parse_partition_times(files, config)
    if not any(bounds):
        return bounds
    return list(map_ahead(confirm_bounds, list(zip(files, bounds, strict=True)), CONCURRENCY))


def _repeats_directory(file: InputFile, config: DataConfig, reader: TimeReader) -> bool:
    """Return whether the stored `data.time` has a notation that is a date only in a directory.

    An example is `20260301` in `dt=20260301/`.
    """
    if config.time in config.derived:
        return False
    (text,) = find_partition_values(file.name, [str(config.time)]).values()
    instant, number = (convert_times(pa.array([text]), kind)[0] for kind in _KINDS)
    if not (np.isnan(instant) and parse_partition_time(text)):
        return False
    instants, numbers = (reader.read_times(file, kind, HEAD_SIZE) for kind in _KINDS)
    return bool(np.isnan(instants).all() and (np.isnan(numbers) | (numbers == number)).all())


def _parse_partition_times(
    files: Sequence[InputFile], config: DataConfig
) -> list[TimeBounds | None]:
    config = isolate_time(config, None)
    names = list_source_names(config, has_label=False)
    partitions = (find_partition_values(f.name.rpartition("#/")[2], names) for f in files)
    keys = [tuple(partition.values()) for partition in partitions]
    rows = [key for key in dict.fromkeys(keys) if len(key) == len(names) and all(key)]
    bounds: dict[tuple[str, ...], TimeBounds] = {}
    try:
        array = _evaluate_partitions(names, rows, config) if rows and names else pa.nulls(len(rows))
        for kind in _KINDS:
            pairs = zip(rows, convert_times(array, kind)[0].tolist(), strict=True)
            bounds |= {row: TimeBounds((t, t), kind) for row, t in pairs if not np.isnan(t)}
    except ExpressionError:  # Reading the rows reports it with the file's name.
        return [None] * len(files)
    # Digits such as 20260301 are dates only if all values are.
    dates = {} if config.time in config.derived else {r: parse_partition_time(r[0]) for r in rows}
    if all(dates.values()):
        starts = {row: TimeBounds((d[0], d[0]), "instant") for row, d in dates.items() if d}
        bounds = bounds | starts | {r: b for r, b in bounds.items() if b.kind == "instant"}
    return list(map(bounds.get, keys))


def _evaluate_partitions(
    names: list[str], rows: list[tuple[str, ...]], config: DataConfig
) -> pa.Array:
    arrays = dict(zip(names, map(pa.array, zip(*rows, strict=True)), strict=True))
    name = str(config.time)
    if name not in config.derived:
        return arrays[name]
    from scatterfit.data.expressions.evaluation import Evaluator

    def evaluate_rows(typed: DataConfig) -> pa.Array:
        steps = list_steps(typed, [name], has_filter=False)
        evaluator = Evaluator(steps, get_features(typed), "", dict.fromkeys(names, "partition"), ())
        parts = evaluator.evaluate_rows(arrays, range(len(rows)))
        return pa.concat_arrays([part.arrays[name] for part in parts])

    return call_with_types(evaluate_rows, config)


def isolate_time(config: DataConfig, row_filter: str | None) -> DataConfig:
    """Return the table of a job whose only column is the time of `config`."""
    if list_read_lookups(replace(config, filter=row_filter), (), has_filter=True):
        row_filter = None  # The times select the files before any table is loaded.
    names = (str(config.time),)
    features = FeatureSpec(fields=tuple(create_column_fields(names, 0)))
    return DataConfig(
        train=(),
        time=config.time,
        label=_LABEL_NAME,
        categorical=names,
        derived=config.derived | {_LABEL_NAME: "0"},
        filter=row_filter,
        features=copy_format_rules(features, config),
        format=config.format,
        column_names=name_criteo_columns(config).column_names,
        column_types=config.column_types,
        optional_columns=config.optional_columns,
        delimiter=config.delimiter,
        quoting=config.quoting,
        max_skipped_row_count=config.max_skipped_row_count,
        table_schemas=config.table_schemas,
    )
