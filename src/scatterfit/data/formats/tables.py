"""Converts Arrow tables and data frames to rows. Only imported for such input."""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from functools import partial
from itertools import starmap
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig, Format
from scatterfit.config.lookups import list_key_names, list_read_lookups
from scatterfit.config.sql.program import Step, list_input_names, list_steps
from scatterfit.core.rows import Columns, HashColumn, RowBatch
from scatterfit.data.arrow.column_selection import ColumnSelector
from scatterfit.data.arrow.columns import ColumnTypeError, replace_views
from scatterfit.data.arrow.entry_hashes import EntryCache
from scatterfit.data.arrow.flattened_members import (
    FlattenedRows,
    create_flattened_error,
    find_flattened_members,
)
from scatterfit.data.arrow.half_floats import has_half_floats, widen_half_floats
from scatterfit.data.arrow.observations import (
    observe_categories,
    observe_columns,
    observe_inputs,
    observe_parents,
    observe_spellings,
)
from scatterfit.data.arrow.parquet_projection import list_added_names
from scatterfit.data.arrow.row_hashing import (
    Arrays,
    HashingContext,
    Result,
    RowFailure,
    RowHasher,
    check_list_columns,
    iterate_list_sizes,
    split_rows,
)
from scatterfit.data.arrow.row_times import convert_times, drop_excluded_rows, rank_times
from scatterfit.data.arrow.segment_names import spell_segments
from scatterfit.data.arrow.value_samples import sample_values
from scatterfit.data.batches import (
    RowSelection,
    concatenate_batches,
    count_dropped_rows,
    select_rows,
)
from scatterfit.data.features.columns import ExpressionError, get_features
from scatterfit.data.features.spelling_codes import Codes
from scatterfit.data.features.spellings import SpellingObserver
from scatterfit.data.formats.frames.conversion import (
    TABLE_NAME,
    list_frame_names,
    read_frame,
    translate_conversion_errors,
)
from scatterfit.data.formats.frames.lossy_types import check_lossy_types
from scatterfit.data.formats.frames.readings import check_readings, has_readings
from scatterfit.data.lookups.binding import accepts_supplied_columns, bind_lookups
from scatterfit.data.malformed_rows import MalformedRowError, create_row_error
from scatterfit.data.schema import (
    ColumnFinder,
    list_job_steps,
    list_lookup_columns,
    list_source_names,
    list_time_sources,
)
from scatterfit.errors import InvalidInputError

if TYPE_CHECKING:
    from scatterfit.data.expressions.evaluation import EvaluatedRows
    from scatterfit.data.lookups.attachment import Attachment

BATCH_VALUE_COUNT = 1 << 20

Indices = NDArray[np.int64]
Hashes = NDArray[np.uint32]


class PlainColumns(NamedTuple):
    """What a decoder has computed of the fields that bypass Arrow."""

    hashes: Hashes
    """Like `RowBatch.hashes`. `TableConverter` overwrites the other fields."""
    codes: Codes
    """By field and row, or empty if no spellings are watched."""

    def select_rows(self, indices: Indices) -> "PlainColumns":
        """`indices` are ascending and distinct."""
        if len(indices) == len(self.hashes):
            return self
        return PlainColumns(self.hashes.take(indices, axis=0), self.codes.take(indices, axis=1))


Plain = PlainColumns | Mapping[int, HashColumn] | None
"""The fields that bypass Arrow. A mapping is by field index, and gives `RowBatch.hash_columns`."""


class TableConverter:
    """Converts the record batches of one table or file, whose columns are `names`."""

    def __init__(
        self,
        names: Sequence[str],
        name: str,
        config: DataConfig,
        columns: Columns,
        has_label: bool,
        file_format: Format = "parquet",
        hashed_names: Collection[str] = (),
        max_list_value_count: int | None = None,
    ) -> None:
        """`hashed_names` are some of `list_plain_names`, which the caller hashes and validates.

        `max_list_value_count` limits the values of the lists and their crosses in all batches.
        """
        self._max_list_value_count = max_list_value_count
        self._list_value_count = 0
        self._name = name
        self._config = config
        self._format = file_format
        selected = [key for key in list_source_names(config, has_label) if key not in hashed_names]
        self._replaced_names = _list_replaced_kept_names(names, name, config, selected)
        selected += [key for key in self._replaced_names if key not in selected]
        self.selector = ColumnSelector(names, name, config, selected)
        features = columns.declared_features or get_features(config)
        cache = EntryCache(is_sample=features.is_provisional)
        self._context = HashingContext(
            config, columns, features, has_label, name, self.selector.describe_column, cache
        )
        self._spellings = SpellingObserver(features, name, hashed_names)
        self._attacher = None
        if lookup_names := list_lookup_columns(config, has_label):
            from scatterfit.data.lookups.attachment import LookupAttacher

            constants = [
                key for key, path in self.selector.sources.items() if isinstance(path, str)
            ]
            tables = columns.lookup_tables
            self._attacher = LookupAttacher(config, tables, has_label, name, constants)
        self._key_names = list_key_names(config, lookup_names)
        self._evaluator = None
        if steps := list_job_steps(config, has_label):
            from scatterfit.data.expressions.evaluation import create_evaluator

            sources = self.selector.sources
            formats = self._attacher.formats if self._attacher else {}
            self._evaluator = create_evaluator(steps, self._context, sources, file_format, formats)
        self.column_names = self.selector.column_names
        """The top-level columns that `convert_batches` needs."""
        value_count = 1 + len(features.fields) + columns.dimension_count
        self.batch_row_count = max(1, BATCH_VALUE_COUNT // value_count)

    def convert_batches(
        self, batches: Iterable[pa.RecordBatch], first_row: int, max_skipped_count: int
    ) -> Iterator[RowBatch]:
        """Yield the rows of `batches`, the first of which is row `first_row` of the source."""
        for batch in batches:
            for start in range(0, batch.num_rows, self.batch_row_count):
                try:
                    part = batch.slice(start, self.batch_row_count)
                    for rows in self.iterate_rows(part, max_skipped_count):
                        max_skipped_count -= rows.skipped_row_count
                        yield rows
                except MalformedRowError as error:
                    position = f"{self._name}: row {first_row + start + error.offset + 1}"
                    raise create_row_error(position, error, self._config) from None
            first_row += batch.num_rows

    def convert_batch(
        self, batch: pa.RecordBatch, max_skipped_count: int, plain: Plain = None
    ) -> RowBatch:
        """Return the rows of `batch`. Raises `MalformedRowError` with the index of one of them.

        `plain` has the fields of `hashed_names`.
        """
        return concatenate_batches(list(self.iterate_rows(batch, max_skipped_count, plain)))

    def iterate_rows(
        self, batch: pa.RecordBatch, max_skipped_count: int, plain: Plain = None
    ) -> Iterator[RowBatch]:
        """Like `convert_batch`, in parts that each account for consecutive rows of `batch`."""
        features = self._context.features
        observed: list[object] = []
        stored, attachment = self._select_and_attach(batch)
        self.check_flattened_rows(batch, self.selector.iterate_flattened_rows(batch, stored))
        if self._context.has_label:
            observed += observe_columns(batch, features, bool(self._evaluator), self._format)
            observed += self._observe_attachment(attachment) if attachment else ()
            observed += observe_inputs(stored, features)
            observed += observe_parents(self.selector.iterate_tracked_paths(batch))
        offset = 0
        failures: list[RowFailure] = []
        selections = self._select_rows(batch, dict(stored), failures)
        for arrays, source_rows in starmap(self._apply_time_ranges, selections):
            row_count = len(source_rows) - 1
            check_list_columns(arrays, self._context)
            self._count_list_values(arrays, row_count)
            for rows in split_rows(arrays, row_count, self._context.features):
                indices = source_rows[rows]
                part = {name: array[rows] for name, array in arrays.items()}
                converted, invalid = self._hash_rows(part, indices, plain, attachment, observed)
                if record_inputs := self._context.columns.record_inputs:
                    origins = self._evaluator.origins if self._evaluator else {}
                    is_valid = np.ones(len(indices), np.bool_)
                    for failure in invalid:
                        is_valid[failure.rows] = False
                    input_indices = record_inputs(stored, origins, indices[is_valid])
                    converted = replace(converted, input_indices=input_indices)
                failures += (failure._replace(rows=indices[failure.rows]) for failure in invalid)
                self._check_looked_up_values(failures)
                end = int(source_rows[rows.stop])
                skipped_count = _count_malformed_rows(failures, offset, end, max_skipped_count)
                max_skipped_count -= skipped_count
                observed += converted.observations
                observed += observe_categories(part, features, converted.value_samples)
                observed += observe_spellings(part, features, self._spellings)
                if names := features.kept_names:
                    kept = part | {
                        name: replace_views(stored[name]).take(indices)
                        for name in self._replaced_names
                    }
                    observed.append(pa.record_batch({name: kept[name] for name in names}))
                yield replace(
                    converted,
                    skipped_row_count=skipped_count,
                    excluded_row_count=end - offset - converted.row_count - skipped_count,
                    observations=tuple(observed),
                )
                observed = []
                offset = end

    def check_flattened_rows(
        self, batch: pa.RecordBatch, flattened_rows: Iterable[FlattenedRows]
    ) -> None:
        """Refuse such rows of `batch`, unless they are excluded whatever their object is."""
        for name, member_name, indices in flattened_rows:
            if not len(indices):
                continue
            is_kept = np.isin(indices, self.list_selected_rows(batch)).any()
            if is_kept or self._may_keep_rows(batch, indices, name):
                raise create_flattened_error(self._name, name, member_name)

    def list_selected_rows(self, batch: pa.RecordBatch) -> Indices:
        """Return the indices of the rows that the filter and the time ranges keep."""
        arrays = self._select_and_attach(batch)[0]
        if self._evaluator is None:
            return self._apply_time_ranges(arrays, np.arange(len(batch) + 1))[1][:-1]
        steps = list_steps(self._config, filter(None, [self._config.time]), has_filter=True)
        parts = self._evaluate_steps(batch, arrays, steps)
        kept = [self._apply_time_ranges(part.arrays, part.row_indices)[1][:-1] for part in parts]
        return np.concatenate(kept)

    def _select_and_attach(self, batch: pa.RecordBatch) -> tuple[Arrays, "Attachment | None"]:
        """Return the stored and the looked-up columns that the job reads."""
        arrays = self.selector.select_columns(batch)
        if self._attacher is None:
            return arrays, None
        attachment = self._attacher.look_up_rows(arrays | self._derive_keys(batch, arrays))
        return arrays | attachment.arrays, attachment

    def _derive_keys(self, batch: pa.RecordBatch, arrays: Arrays) -> dict[str, pa.Array]:
        """Return the derived keys and time of the lookups, which are null in a dropped row."""
        config = self._config
        if not (names := [name for name in self._key_names if name in config.derived]):
            return {}
        # The filter may drop the rows on which such an expression fails.
        has_filter = self._context.has_label and not list_read_lookups(config, (), has_filter=True)
        parts = self._evaluate_steps(batch, arrays, list_steps(config, names, has_filter))
        rows = np.concatenate([part.row_indices[:-1] for part in parts])
        ranks = np.full(len(batch), -1)
        ranks[rows] = np.arange(len(rows))
        indices = pa.array(ranks, mask=ranks < 0)
        columns = {name: pa.concat_arrays([part.arrays[name] for part in parts]) for name in names}
        return {name: array.take(indices) for name, array in columns.items()}

    def _check_looked_up_values(self, failures: Sequence[RowFailure]) -> None:
        """Skipping such a row would make the counts depend on which rows have been looked up."""
        for failure in failures if self._attacher else ():
            if len(failure.rows) and (
                names := list_read_lookups(self._config, failure.column_names)
            ):
                raise InvalidInputError(
                    f"data.lookups.{names[0]}: {failure.describe(0)}, which a row of {self._name} "
                    "has got from the table"
                )

    def _observe_attachment(self, attachment: "Attachment") -> Iterator[object]:
        assert self._attacher is not None
        for name, array in attachment.arrays.items() if self._evaluator else ():
            file_format = self._attacher.formats[name]
            # A dotted name of JSON would stand for an object in the rows.
            file_format = "parquet" if file_format == "jsonl" else file_format
            batch = pa.record_batch({name: array})
            yield from observe_columns(batch, self._context.features, True, file_format)

    def _evaluate_steps(
        self, batch: pa.RecordBatch, arrays: Arrays, steps: Sequence[Step]
    ) -> list["EvaluatedRows"]:
        """Evaluate only some of the job's steps."""
        assert self._evaluator is not None
        input_names = list_input_names(steps)
        evaluator = replace(
            self._evaluator,
            steps=[step for step in self._evaluator.steps if step in steps],
            optional_names=[name for name in self._evaluator.optional_names if name in input_names],
            added_names=list_added_names(batch, arrays),
        )
        try:
            return list(evaluator.evaluate_rows(arrays, range(len(batch))))
        except ExpressionError as error:  # Inference needs a sample of each input of the job.
            nulls = pa.nulls(max((len(array) for array, _ in error.sample.values()), default=1))
            sample = {name: (nulls, origin) for name, origin in evaluator.origins.items()}
            raise ExpressionError(str(error), sample | dict(error.sample)) from None

    def _may_keep_rows(self, batch: pa.RecordBatch, indices: Indices, name: str) -> bool:
        """Return whether the job may select one of the rows `indices` with another `name`."""
        rows = _take_rows(batch, indices)
        has_ranges = bool(self._context.columns.excluded_intervals)
        decides_time = has_ranges and name in list_time_sources(self._config)
        if has_ranges and not decides_time:
            rows = _take_rows(rows, self._list_rows_in_ranges(rows))
        is_read = name in list_input_names(list_steps(self._config, (), has_filter=True))
        if not (len(rows) and (is_read or decides_time)):
            return False
        outcomes = self.list_filter_outcomes(rows, {name: np.ones(len(rows), np.bool_)})
        return (is_read and None in outcomes) or True in outcomes

    def _list_rows_in_ranges(self, batch: pa.RecordBatch) -> Indices:
        """Return the indices of the rows that the time ranges keep without the filter."""
        assert self._evaluator is not None
        steps = list_steps(self._config, [str(self._config.time)], has_filter=False)
        evaluator = replace(self._evaluator, steps=steps, optional_names=())
        arrays = self.selector.select_columns(batch)
        try:
            parts = list(evaluator.evaluate_rows(arrays, range(len(batch))))
        except ExpressionError:  # The filter may drop the rows on which a derived time fails.
            return np.arange(len(batch))
        kept = [self._apply_time_ranges(part.arrays, part.row_indices)[1][:-1] for part in parts]
        return np.concatenate([*kept, *(item.rows for part in parts for item in part.failures)])

    def list_filter_outcomes(
        self, batch: pa.RecordBatch, absences: Mapping[str, NDArray[np.bool_]]
    ) -> set[bool | None]:
        """See `Evaluator.list_filter_outcomes`."""
        if self._evaluator is None:
            return {True}
        arrays = self._select_and_attach(batch)[0]
        return self._evaluator.list_filter_outcomes(arrays, len(batch), absences)

    def measure_missing_times(self, batch: pa.RecordBatch) -> float:
        """Return the share of the rows that the filter keeps of `batch` which have no time."""
        kind = self._context.columns.time_kind
        assert kind is not None
        parts = self._select_rows(batch, self._select_and_attach(batch)[0], [])
        times = np.concatenate(
            [convert_times(p[str(self._config.time)], kind)[0] for p, _ in parts]
        )
        return int(np.isnan(times).sum()) / max(len(times), 1)

    def _count_list_values(self, arrays: Arrays, row_count: int) -> None:
        if self._max_list_value_count is None:
            return
        sizes = iterate_list_sizes(arrays, row_count, self._context.features)
        self._list_value_count += sum(int(size.sum()) for size in sizes)
        if self._list_value_count > self._max_list_value_count:
            raise InvalidInputError(
                f"the lists of the request and their crosses have more than the limit of "
                f"{self._max_list_value_count} values; send fewer rows"
            )

    def _select_rows(
        self, batch: pa.RecordBatch, arrays: Arrays, failures: list[RowFailure]
    ) -> Iterator[tuple[Arrays, Indices]]:
        """Yield the columns to hash, with the index in `batch` of each row and of the next one.

        `arrays` has the selected columns of `batch`. The rows that an expression cannot read are
        added to `failures` instead.
        """
        source_rows = np.arange(len(batch) + 1)
        if self._evaluator is None:
            yield arrays, source_rows
            return
        evaluator = replace(self._evaluator, added_names=list_added_names(batch, arrays))
        for evaluated in evaluator.evaluate_rows(arrays, range(len(source_rows) - 1)):
            failures += evaluated.failures
            yield evaluated.arrays, source_rows[evaluated.row_indices]

    def _apply_time_ranges(self, arrays: Arrays, source_rows: Indices) -> tuple[Arrays, Indices]:
        if excluded := self._context.columns.excluded_intervals:
            return drop_excluded_rows(arrays, source_rows, str(self._config.time), excluded)
        return arrays, source_rows

    def _hash_rows(
        self,
        arrays: Arrays,
        indices: Indices,
        plain: Plain,
        attachment: "Attachment | None",
        observed: list[object],
    ) -> tuple[RowBatch, list[RowFailure]]:
        """Return the valid rows, and the malformed ones. `observed` gets the plain spellings."""
        row_count = len(indices)
        arrays = self._widen_categories(arrays)
        hasher = RowHasher(arrays, row_count, self._context)
        if plain is None:
            batch = hasher.hash_rows()
        elif isinstance(plain, PlainColumns):
            hashes, codes = plain.select_rows(indices)
            observed += self._spellings.observe_codes(codes, hashes)
            batch = hasher.hash_rows(hashes)
        else:
            field_count = len(self._context.features.scalar_fields)
            batch = hasher.hash_rows(np.empty((field_count, row_count), np.uint32).T)
            rows = indices.astype(np.uint32)
            observed += self._spellings.observe_columns(plain, rows)
            batch = _add_hash_columns(batch, plain, rows)
        if self._context.columns.has_positions:
            batch = replace(batch, positions=indices)
        if attachment and not accepts_supplied_columns(self._config, not self._context.has_label):
            batch = replace(batch, lookup_flags=attachment.flags.take(indices, axis=0))
        if attachment and (names := self._context.columns.lookup_key_names):
            batch = replace(batch, lookup_keys=attachment.select_keys(names, indices))
        if self._context.columns.has_row_keys:
            batch = self._add_row_keys(batch, arrays, str(self._config.row_id))
        if self._context.columns.has_time_ranks and batch.times is not None:
            rank_column = partial(rank_times, times=batch.times)
            ranks = self._convert_column(rank_column, arrays, str(self._config.time))
            batch = replace(batch, time_ranks=ranks)
        batch = spell_segments(batch, arrays, self._context, self._format, indices)
        if self._context.features.is_provisional:
            samples = sample_values(
                arrays, self.selector.sources, self._context, self._format, indices
            )
            batch = replace(batch, value_samples=tuple(samples))
        valid_rows: RowSelection = slice(None)
        if invalid_rows := [failure.rows for failure in hasher.failures if len(failure.rows)]:
            valid_rows = np.setdiff1d(np.arange(row_count), np.concatenate(invalid_rows))
        return count_dropped_rows(select_rows(batch, valid_rows), batch), hasher.failures

    def _add_row_keys(self, batch: RowBatch, arrays: Arrays, name: str) -> RowBatch:
        from scatterfit.data.arrow.row_keys import hash_keys, observe_key_names

        keys = self._convert_column(hash_keys, arrays, name)
        is_join = not self._context.features.fields  # Only the join reads nothing but keys.
        names = observe_key_names(arrays[name], keys) if is_join else ()
        return replace(batch, row_keys=keys, observations=names)

    def _widen_categories(self, arrays: Arrays) -> Arrays:
        """Before feature version 6, a float16 has the text of its cast to float32."""
        names = {name for name, array in arrays.items() if has_half_floats(array.type)}
        features = self._context.features
        if not names or features.version < 6:
            return arrays
        categories = {field.name for field in features.fields if field.kind == "categorical"}
        categories.update(features.cross_only_names)
        return dict(arrays) | {
            name: self._convert_column(widen_half_floats, arrays, name)
            for name in sorted(names & categories)
        }

    def _convert_column(
        self, convert: Callable[[pa.Array], Result], arrays: Arrays, name: str
    ) -> Result:
        try:
            return convert(arrays[name])
        except ColumnTypeError as error:
            column = self.selector.describe_column(name)
            raise InvalidInputError(f"{self._name}: {column} {error}") from None


def _add_hash_columns(
    batch: RowBatch, plain: Mapping[int, HashColumn], rows: NDArray[np.uint32]
) -> RowBatch:
    """`batch` has the hashes of the other fields for `rows` of `plain`, in Fortran order."""
    columns = dict(plain)
    if other_indices := [index for index in range(batch.hashes.shape[1]) if index not in plain]:
        ranks = np.zeros(len(next(iter(plain.values())).indices), np.uint32)
        ranks[rows] = np.arange(len(rows), dtype=np.uint32)
        columns |= {index: HashColumn(ranks, batch.hashes[:, index]) for index in other_indices}
    return replace(
        batch,
        hashes=np.empty((len(rows), 0), np.uint32),
        hash_columns=tuple(columns[index] for index in sorted(columns)),
        column_indices=rows,
    )


def _take_rows(batch: pa.RecordBatch, indices: Indices) -> pa.RecordBatch:
    arrays = [replace_views(array).take(indices) for array in batch.columns]
    return pa.record_batch(arrays, batch.schema.names)


def _list_replaced_kept_names(
    names: Sequence[str], file_name: str, config: DataConfig, source_names: Sequence[str]
) -> list[str]:
    """Return the kept columns of the input that derived columns replace for the model."""
    kept_names = config.features.kept_names if config.features else ()
    return [
        name
        for name in kept_names
        if name in config.derived
        and (name in source_names or ColumnFinder(names, file_name).find_index(name) is not None)
    ]


def _count_malformed_rows(failures: list[RowFailure], start: int, end: int, max_count: int) -> int:
    """Count those from `start` to `end`. Raises `MalformedRowError` above `max_count`."""
    rows = sorted({row for f in failures for row in f.rows.tolist() if start <= row < end})
    if len(rows) <= max_count:
        return len(rows)
    row = rows[max_count]
    failure = next(failure for failure in failures if row in failure.rows)
    raise MalformedRowError(row, failure.describe(int(failure.rows.searchsorted(row))))


def iterate_table_batches(
    table: Any, config: DataConfig, columns: Columns, max_list_value_count: int | None = None
) -> Iterator[RowBatch]:
    """Yield every row of a data frame, an Arrow stream or a mapping of columns, without labels."""
    with translate_conversion_errors(TABLE_NAME):
        if config.lookups:
            table, names = list_frame_names(table)
            config = bind_lookups(config, names, columns, TABLE_NAME, True)
        batches = read_frame(table, TABLE_NAME, config, has_label=False)
        names = batches.schema.names
        converter = TableConverter(
            names, TABLE_NAME, config, columns, False, max_list_value_count=max_list_value_count
        )
        batches = check_frame_batches(batches, table, config, columns, has_label=False)
        yield from converter.convert_batches(batches, 0, 0)


def check_frame_batches(
    batches: Iterable[pa.RecordBatch],
    table: Any,
    config: DataConfig,
    columns: Columns,
    has_label: bool,
) -> Iterator[pa.RecordBatch]:
    """Yield the `batches` of `table`, unless its reader may have lost values that the job reads."""

    def create_converter(batch: pa.RecordBatch) -> TableConverter:
        return TableConverter(batch.schema.names, TABLE_NAME, config, columns, has_label)

    def convert_rows(batch: pa.RecordBatch) -> RowBatch:
        return concatenate_batches(list(create_converter(batch).convert_batches([batch], 0, 0)))

    features = get_features(config)
    library = type(table).__module__.partition(".")[0]
    if not isinstance(table, Mapping):  # Its types are the caller's, and no reader's.
        batches = check_lossy_types(batches, config, library)
    for batch in batches:
        if has_readings(features) or find_flattened_members(batch.schema.names, config):
            converter = create_converter(batch)
            arrays = converter.selector.select_columns(batch)
            flattened_rows = converter.selector.iterate_flattened_rows(batch, arrays)
            converter.check_flattened_rows(batch, flattened_rows)
            check_readings(arrays, features, library, convert_rows)
        yield batch
