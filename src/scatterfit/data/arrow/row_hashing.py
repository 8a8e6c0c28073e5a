"""Hashes the selected columns of a table into rows, and finds the malformed ones."""

import sys
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from itertools import pairwise
from typing import NamedTuple, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.config.features import FeatureSpec, Field
from scatterfit.core.rows import Columns, RowBatch
from scatterfit.data.arrow.columns import (
    STRING_TYPES,
    ColumnTypeError,
    HashedValues,
    Validity,
    convert_numbers,
    get_plain_values,
    get_value_bytes,
    hash_categories,
    replace_named_zones,
)
from scatterfit.data.arrow.entry_hashes import EntryCache
from scatterfit.data.arrow.lists import flatten_lists, get_list_lengths, is_list_type
from scatterfit.data.arrow.row_times import convert_times
from scatterfit.data.arrow.vectors import parse_vectors
from scatterfit.data.features import column_kernels
from scatterfit.data.features.bins import hash_numeric_field
from scatterfit.data.features.columns import ListColumnError, UnknownLengthError, is_list_column
from scatterfit.data.features.invalid_values import describe_invalid_number, describe_invalid_text
from scatterfit.data.features.lists import (
    SHARED_HASH_KEY,
    HashLists,
    count_combinations,
    cross_hashes,
    cross_lists,
    interleave_lists,
    sort_members,
    wrap_in_lists,
)
from scatterfit.data.features.notations import get_value_mask
from scatterfit.data.features.profiles import list_missing_hashes
from scatterfit.data.features.vectors import MAX_VECTOR_LENGTH, hash_presence
from scatterfit.data.malformed_rows import describe_invalid_label
from scatterfit.data.schema import MAX_LIST_LENGTH
from scatterfit.errors import InvalidInputError
from scatterfit.kernels.arrays import Floats

MAX_BATCH_LIST_VALUE_COUNT = 1 << 20

Hashes = NDArray[np.uint32]
Arrays = Mapping[str, pa.Array]
Result = TypeVar("Result")


class RowFailure(NamedTuple):
    """The rows of a batch that do not meet one condition."""

    rows: NDArray[np.intp]
    """Ascending. A row is repeated for each of its invalid list values."""
    describe: Callable[[int], str]
    """Returns the cause of an error, given an index into `rows`."""
    column_names: Sequence[str] = ()
    """Those whose values do not meet it."""


class HashingContext(NamedTuple):
    """What is the same for all batches of one table or file."""

    config: DataConfig
    columns: Columns
    features: FeatureSpec
    has_label: bool
    """Rows without a label have no weight and no segments either."""
    file_name: str
    describe_column: Callable[[str], str]
    entry_cache: EntryCache


def check_list_columns(arrays: Arrays, context: HashingContext) -> None:
    """Raise `ListColumnError` if a field that is not a list field gets lists."""
    names = {
        name
        for field in context.features.fields
        if not field.is_list and field.kind in ("categorical", "cross")
        for name in field.members or [field.name]
        if name in arrays and is_list_type(arrays[name].type) and name not in context.config.numeric
    }
    if names:
        raise ListColumnError(context.file_name, names)


def iterate_list_sizes(
    arrays: Arrays, row_count: int, features: FeatureSpec
) -> Iterator[NDArray[np.float64]]:
    """Yield for each list field the most values that each row can have, without hashing any."""
    for field in features.list_fields:
        product = np.ones(row_count)
        for name in field.members or [field.name]:
            if is_list_type(arrays[name].type):
                product *= np.maximum(get_list_lengths(arrays[name]), 1)
        yield product


def split_rows(arrays: Arrays, row_count: int, features: FeatureSpec) -> Iterator[slice]:
    """Yield ranges of rows that each have about `MAX_BATCH_LIST_VALUE_COUNT` list values or less.

    The size of the decoded columns does not bound this count, because a cross multiplies lengths.
    """
    if not features.list_fields or not row_count:
        yield slice(0, row_count)
        return
    products = iterate_list_sizes(arrays, row_count, features)
    counts = sum(np.minimum(product, MAX_BATCH_LIST_VALUE_COUNT) for product in products)
    totals = np.cumsum(counts)
    limits = np.arange(MAX_BATCH_LIST_VALUE_COUNT, totals[-1], MAX_BATCH_LIST_VALUE_COUNT)
    cuts = sorted({0, *np.searchsorted(totals, limits).tolist(), row_count})
    yield from (slice(start, stop) for start, stop in pairwise(cuts))


class RowHasher:
    """Hashes one batch, given as the arrays of the job's columns by name."""

    def __init__(self, arrays: Arrays, row_count: int, context: HashingContext) -> None:
        self._arrays = arrays
        self._row_count = row_count
        self._context = context
        self._parse_numbers = partial(convert_numbers, version=context.features.version)
        self._bin_hashes: dict[str, Hashes] = {}
        self._shared_hashes: dict[str, Hashes] = {}
        self.failures: list[RowFailure] = []
        """Filled by `hash_rows`, whose result includes the malformed rows."""

    def hash_rows(self, known_hashes: Hashes | None = None) -> RowBatch:
        """Return all rows. `known_hashes` has the fields without an array, and gets the others."""
        context = self._context
        labels = list(map(self._convert_labels, context.config.label_names))
        weights = self._convert_weights()
        fields = context.features.scalar_fields
        shape = (self._row_count, len(fields))
        rows = np.empty(shape, np.uint32) if known_hashes is None else known_hashes
        values = np.empty((self._row_count, context.columns.value_count), np.float32)
        vectors = []
        for index, field in enumerate(fields):
            if field.kind != "cross" and field.name not in self._arrays:
                continue
            if field.kind == "categorical":
                rows[:, index] = self._hash_values(field.name, field.hash_key)
            elif field.kind == "vector":
                vectors.append(self._convert_vectors(field))
                rows[:, index] = hash_presence(field, vectors[-1])
            elif field.kind == "cross":
                members = list(map(self._hash_member, sort_members(field)))
                rows[:, index] = cross_hashes(field.hash_key, members)
            else:
                rows[:, index] = self._bin_hashes[field.name] = self._hash_numbers(field)
                if context.columns.value_count:
                    with np.errstate(over="ignore"):
                        values[:, index] = self._convert_numbers(field.name)
        lists = list(map(self._hash_list_field, context.features.list_fields))
        list_lengths, list_hashes = interleave_lists(lists) if lists else (None, None)
        masks = list(map(self._mark_present, context.features.cross_only_names))
        return RowBatch(
            labels[0],
            rows,
            values if context.columns.options.has_numeric_values else None,
            weights=weights,
            label_flags=_stack_labels(labels),
            times=self._convert_times(),
            list_lengths=list_lengths,
            list_hashes=list_hashes,
            vector_values=np.hstack(vectors) if vectors else None,
            segment_hashes=self._hash_segments(),
            has_members=np.stack(masks, axis=1) if masks else None,
        )

    def _convert_labels(self, name: str) -> NDArray[np.float32]:
        """A label of `data.events` is 0 until the join sets it."""
        if not self._context.has_label:
            return np.full(self._row_count, np.nan, np.float32)
        if name in self._context.config.events:
            return np.zeros(self._row_count, np.float32)
        columns = self._context.columns

        def convert(array: pa.Array) -> tuple[NDArray[np.float32], Validity]:
            numbers = self._parse_numbers(array)[0]
            labels = column_kernels.convert_labels(numbers, columns.options.has_real_labels)
            return labels, ~np.isnan(labels)

        return self._convert_column(
            name, convert, lambda value, _: describe_invalid_label(value, columns)
        )

    def _convert_weights(self) -> NDArray[np.float32] | None:
        """A missing weight is 1."""
        name = self._context.config.weight
        if name is None or not self._context.has_label:
            return None
        numbers = self._convert_numbers(name)
        with np.errstate(over="ignore"):
            weights = np.where(np.isnan(numbers), 1, numbers).astype(np.float32)
        is_valid = (weights >= 0) & np.isfinite(weights)
        return self._convert_column(name, lambda _: (weights, is_valid), _describe_invalid_weight)

    def _convert_times(self) -> NDArray[np.float64] | None:
        """An invalid time is missing, unless it decides whether its row is selected."""
        columns = self._context.columns
        if columns.time_kind is None:
            return None
        name = str(self._context.config.time)
        times, is_valid = convert_times(self._arrays[name], columns.time_kind)
        if columns.excluded_intervals or columns.requires_times:
            self._convert_column(name, lambda _: (times, is_valid), _describe_invalid_time)
        return times if columns.has_times else None

    def _convert_numbers(self, name: str) -> NDArray[np.float64]:
        return self._convert_column(name, self._parse_numbers, describe_invalid_number)

    def _hash_numbers(self, field: Field) -> Hashes:
        unit = self._context.features.get_value_rules(field.name).time_unit

        def hash_array(array: pa.Array) -> HashedValues:
            numbers, is_valid = self._parse_numbers(array)
            if unit:
                has_unit = column_kernels.check_time_units(numbers, unit)
                is_valid = has_unit if is_valid is None else is_valid & has_unit
            return hash_numeric_field(field, numbers), is_valid

        convert = partial(self._context.entry_cache.hash_array, field.name, hash_array)
        return self._convert_column(field.name, convert, describe_invalid_number)

    def _convert_vectors(self, field: Field) -> Floats:
        """Raises `UnknownLengthError` at the first vectors that inspection reads."""
        context = self._context
        parsed = self._convert_column(field.name, lambda array: (parse_vectors(array), None))
        column = context.describe_column(field.name)
        length = field.vector.length
        if not length and (usual_length := parsed.find_usual_length()):
            if usual_length > MAX_VECTOR_LENGTH:
                raise InvalidInputError(
                    f"{context.file_name}: {column} has vectors of length {usual_length}, more "
                    f"than the limit of {MAX_VECTOR_LENGTH}"
                )
            raise UnknownLengthError(context.file_name, field.name, usual_length)
        matrix, is_valid = parsed.create_matrix(length)
        rows = np.flatnonzero(~is_valid)

        def describe_row(index: int) -> str:
            if (row_length := parsed.lengths[rows[index]]) != length:
                return (
                    f"{column} has a vector of length {row_length}, but the model's vectors of "
                    f"that column have length {length}"
                )
            value = _get_value(self._arrays[field.name], rows[index])
            return f"invalid vector {value!r:.80} in {column}, expected finite numbers"

        self.failures.append(RowFailure(rows, describe_row, [field.name]))
        return matrix

    def _hash_segments(self) -> Hashes | None:
        config = self._context.config
        if not config.segments or not self._context.has_label:
            return None
        return np.stack([self._hash_shared(name) for name in config.segments], axis=1)

    def _mark_present(self, name: str) -> NDArray[np.bool_]:
        if is_list_type(self._arrays[name].type):
            return get_list_lengths(self._arrays[name]) > 0
        missing = list_missing_hashes(self._context.features, name, SHARED_HASH_KEY)
        return np.isin(self._hash_shared(name), np.array(missing, np.uint32), invert=True)

    def _hash_shared(self, name: str) -> Hashes:
        if name not in self._shared_hashes:
            self._shared_hashes[name] = self._hash_values(name, SHARED_HASH_KEY)
        return self._shared_hashes[name]

    def _hash_member(self, name: str) -> Hashes:
        return self._bin_hashes[name] if name in self._bin_hashes else self._hash_shared(name)

    def _hash_list_field(self, field: Field) -> HashLists:
        """`MAX_LIST_LENGTH` bounds a worker's memory. Only a cross limits a row to predict."""
        serving_limit = MAX_BATCH_LIST_VALUE_COUNT if field.members else sys.maxsize
        max_length = MAX_LIST_LENGTH if self._context.has_label else serving_limit
        if field.kind == "cross":
            members = list(map(self._hash_list_member, sort_members(field)))
            lengths = count_combinations(members)
            # Networks, which take numeric values, count each repeated element.
            keeps_repeats = (
                self._context.has_label or self._context.columns.options.has_numeric_values
            )
            if not keeps_repeats and len(rows := np.flatnonzero(lengths > max_length)):
                members = [member.remove_repeats(rows) for member in members]
                lengths = count_combinations(members)
            lists = cross_lists(field.hash_key, members, max_length)
        else:
            self._convert_column(field.name, _check_not_serialized)
            lists = self._hash_lists(field.name, field.hash_key)
            lengths = lists.lengths.astype(np.float64)
        rows = np.flatnonzero(lengths > max_length)
        subject = f"the {'cross' if field.members else 'list'} {field.name!r}"
        limit = f"more than the limit of {max_length} per row"
        self.failures.append(
            RowFailure(
                rows,
                lambda index: f"{subject} has {lengths[rows[index]]:.0f} values, {limit}",
                field.members or [field.name],
            )
        )
        return lists

    def _hash_list_member(self, name: str) -> HashLists:
        """A missing value counts as an empty list, because a batch of nulls may have no type."""
        if name in self._bin_hashes:
            return wrap_in_lists(self._hash_member(name))
        context = self._context
        is_stored = not (context.has_label or name in context.config.derived)
        if is_stored and is_list_column(context.features, name):
            self._convert_column(name, _check_not_serialized)
        return self._hash_lists(name, SHARED_HASH_KEY)

    def _hash_lists(self, name: str, hash_key: int) -> HashLists:
        """A single value is a list of length 1. Missing values are left out."""
        array = self._arrays[name]
        if is_list_type(array.type):
            offsets, elements = flatten_lists(array)
            hashes = self._hash_values(name, hash_key, elements, offsets)
            lists = HashLists(offsets, hashes)
        else:
            lists = wrap_in_lists(self._hash_values(name, hash_key))
        missing = self._hash_values(name, hash_key, pa.nulls(1, pa.string()))
        return lists.remove_hash(missing[0])

    def _hash_values(
        self,
        name: str,
        hash_key: int,
        array: pa.Array | None = None,
        offsets: NDArray[np.int64] | None = None,
    ) -> Hashes:
        """Return the categorical hashes of `array`, which defaults to the column `name`.

        With `offsets`, `array` has the elements of the column's lists.
        """
        array = self._arrays[name] if array is None else array
        features = self._context.features
        refuses_lists = offsets is None and not self._context.has_label
        mask = get_value_mask(features, name, refuses_lists)
        if features.get_value_rules(name).kind == "zoned_instant":
            array = replace_named_zones(array)
        hash_array = partial(hash_categories, hash_key, mask=mask)
        convert = partial(self._context.entry_cache.hash_array, (name, hash_key, mask), hash_array)
        return self._convert_column(name, convert, None, array, offsets)

    def _convert_column(
        self,
        name: str,
        convert: Callable[[pa.Array], tuple[Result, Validity]],
        describe_number: Callable[[object, str], str] | None = None,
        array: pa.Array | None = None,
        offsets: NDArray[np.int64] | None = None,
    ) -> Result:
        """Return the result of `convert`, and record the invalid rows. See `_hash_values`.

        `describe_number` receives an invalid value and the description of its column.
        """
        array = self._arrays[name] if array is None else array
        try:
            result, is_valid = convert(array)
        except (ColumnTypeError, pa.ArrowNotImplementedError) as error:
            column = self._context.describe_column(name)
            raise InvalidInputError(f"{self._context.file_name}: {column} {error}") from None
        if is_valid is None or is_valid.all():
            return result
        indices = np.flatnonzero(~is_valid)
        rows = indices if offsets is None else np.searchsorted(offsets, indices, side="right") - 1

        def describe(index: int) -> str:
            column = self._context.describe_column(name)
            if describe_number:
                return describe_number(_get_value(array, indices[index]), column)
            return describe_invalid_text(get_value_bytes(array, indices[index]), column)

        self.failures.append(RowFailure(rows, describe, [name]))
        return result


def _get_value(array: pa.Array, row: int) -> object:
    """Return a value for an error message. The strings of text files can be invalid UTF-8."""
    try:
        return array[row].as_py()
    except UnicodeDecodeError as error:
        return error.object


def _describe_invalid_weight(value: object, column: str) -> str:
    return f"invalid weight {value!r:.40} in {column}, expected a finite number of at least 0"


def _describe_invalid_time(value: object, column: str) -> str:
    return f"invalid time {value!r:.40} in {column}, expected a date or a timestamp"


def _check_not_serialized(array: pa.Array) -> tuple[None, None]:
    """Text such as `["a", "b"]` would be hashed as one value that training has never seen."""
    array = get_plain_values(array)
    if array.type in STRING_TYPES:
        is_serialized = pc.match_substring_regex(array.cast(pa.large_binary()), r"^\s*[\[{]")
        if is_serialized.true_count:
            raise ColumnTypeError(
                f"has the text {array.filter(is_serialized)[0].as_py()!r:.40}, expected a list: "
                "use Parquet, JSON lines or a data frame"
            )
    return None, None


def _stack_labels(labels: Sequence[NDArray[np.float32]]) -> NDArray[np.uint8] | None:
    """Return the `label_flags` for the values of each label."""
    return np.stack([v > 0 for v in labels], axis=1).view(np.uint8) if len(labels) > 1 else None
