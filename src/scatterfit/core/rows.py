"""Parsed rows, as the data layer gives them to a model.

This module declares a batch's columns and their size without importing NumPy. `data/batches.py`
has every operation that must handle all columns.
"""

import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, Literal, NamedTuple

import msgspec

from scatterfit.config.features import FeatureSpec, Field, create_released_spec
from scatterfit.core.input_files import TimeInterval, TimeKind
from scatterfit.core.lookups import LookupRows
from scatterfit.core.rate_model import RateModel

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray


class HeadSummary(msgspec.Struct, frozen=True):
    """The rows of one head, like `InputSummary.positive_rate` exact or estimated."""

    positive_rate: float
    row_fraction: float
    """Their share of the weight of all rows."""
    unit_weight: float = 1.0
    high_weight: float = 1.0
    class_weight_ratio: float = 1.0
    base_offset: float = 0.0
    """The `InterceptFit.offset` of a warm start's base."""


class RowOverlap(msgspec.Struct, frozen=True):
    """What sampled rows have in common. See journal/merge-stability.md."""

    shared_field_count: float
    """The fields in which two random rows agree. A list counts with the share that they do."""
    value_count_variance: float
    """The variance of a row's number of hashes, which only lists have."""


class InputSummary(msgspec.Struct, frozen=True):
    """What defaults are derived from."""

    field_count: int
    """The number of fields with one value per row: numeric, categorical, vectors, then crosses."""
    numeric_count: int
    row_count: int
    """Exact for a small input, otherwise estimated from a sample."""
    positive_rate: float
    """The weighted mean label. Exact for a small input, otherwise estimated from a sample."""
    list_count: int = 0
    """The number of list fields."""
    mean_list_value_count: float = 0.0
    """The mean number of values per row in all list fields together."""
    mean_weight: float = 1.0
    unit_weight: float = 1.0
    """The weight at which a row adds as much label noise as an unweighted row does. Training
    divides all weights by it, so their scale has no effect."""
    high_weight: float = 1.0
    """Rows up to this weight hold most of the total weight."""
    class_weight_ratio: float = 1.0
    """The mean weight of a positive row over that of a negative one."""
    label_variance: float = 0.0
    """The weighted variance of the sampled labels, or 0 for task `binary`."""
    is_warm_start: bool = False
    """Whether the model has trained on the rows of an earlier run before these."""
    has_partition_copies: bool = False
    """Whether interleaved partitions have the same rows, which a pilot round would memorize."""
    is_shuffled: bool = False
    """Whether all rows are trained in random order, so that the last ones are not the newest."""
    forecast_ratio: float | None = None
    """The click rate that a chain's earlier weeks forecast, over that of these rows."""
    heads: tuple[HeadSummary, ...] = ()
    """One per label, if there are several."""
    base_shard_count: int | None = None
    """That of a warm start's base. Earlier releases stored none, and kept the shard count."""
    conditional_label_indices: tuple[int, ...] = ()
    """The labels that are keys of `data.conditional_labels`."""
    has_gate: bool = False
    """Whether a registry's gate judges the holdout metrics instead of the divergence guard."""
    overlap: RowOverlap | None = None
    """None in a run of kernel version 6 or earlier, whose merges must keep their constants."""
    has_version_7_evaluation: bool = False
    """False in such a run too. A replay must repeat its intercept, and pass the same guard."""
    has_version_8_merges: bool = False
    """False in a run of kernel version 7 or earlier, whose merges must keep their rule."""
    rate_model: RateModel | None = None
    """Of the first label. Only a large input has one, if its sample has enough positive rows."""
    delayed_indices: tuple[int, ...] = ()
    """The labels that are `LabelJoin.delayed_labels`, in ascending order."""
    open_fractions: tuple[float, ...] = ()
    """For each of those, the share of all rows that its head trains on while they are open."""
    base_delayed_indices: tuple[int, ...] = ()
    """The `delayed_indices` of a warm start's base."""
    has_changed_windows: bool = False
    """Whether one of those labels had another window there, in whose parts delays are counted."""
    vector_fields: tuple[Field, ...] = ()
    """Those of `data.vectors`, in order. `field_count` includes the hash that each has."""

    @property
    def total_field_count(self) -> int:
        """The number of fields, of which each list is one, and so are a vector's dimensions."""
        return self.field_count + self.list_count + len(self.vector_fields)

    @property
    def dimension_count(self) -> int:
        """The sum of the lengths of all vectors."""
        return sum(field.vector.length for field in self.vector_fields)

    @property
    def mean_value_count(self) -> float:
        """The mean number of hashes per row. A vector's dimensions together count as one."""
        return self.field_count + self.mean_list_value_count + len(self.vector_fields)

    @property
    def mean_hash_bucket_count(self) -> float:
        """The mean number of hash buckets that a row reads, which determines its cost."""
        return self.field_count + self.mean_list_value_count + self.dimension_count

    @property
    def effective_row_count(self) -> float:
        """The number of unweighted rows that carry as much information as the input."""
        return self.row_count * self.mean_weight / self.unit_weight

    @property
    def inherits_delays(self) -> bool:
        """Whether the delay counts of a warm start's base, if any, are valid for this run."""
        return self.delayed_indices == self.base_delayed_indices and not self.has_changed_windows

    def count_resliced_shards(self, shard_count: int) -> int:
        """Return the shards of a warm start's base if its slices differ from the run's, or 0."""
        is_same = self.inherits_delays and self.base_shard_count == shard_count
        return 0 if is_same else self.base_shard_count or 0

    def count_open_rows(self, label_index: int) -> int:
        """Return the rows that one head trains on besides those of `select_head`."""
        fractions = dict(zip(self.delayed_indices, self.open_fractions, strict=True))
        return math.ceil(self.row_count * fractions.get(label_index, 0))

    def select_head(self, label_index: int) -> "InputSummary":
        """Return the summary of one head's rows. If the sample had none, it assumes all rows."""
        summary = msgspec.structs.replace(
            self, heads=(), conditional_label_indices=(), delayed_indices=(), open_fractions=()
        )
        if not self.heads or (label_index, self.heads[0].row_fraction) == (0, 1):
            return summary
        values = msgspec.structs.asdict(self.heads[label_index])
        del values["base_offset"]
        row_count = math.ceil(self.row_count * (values.pop("row_fraction") or 1))
        return msgspec.structs.replace(summary, row_count=row_count, **values)


class RowOptions(msgspec.Struct, frozen=True):
    """What a model needs beyond binary labels and hashes."""

    has_numeric_values: bool = False
    """Whether batches have `numeric_values`."""
    has_real_labels: bool = False
    """Whether a label is any finite number, such as a regression target or a class index."""


DEFAULT_OPTIONS = RowOptions()

InputRecorder = Callable[
    [Mapping[str, Any], Mapping[str, Any], "NDArray[np.int64]"], "NDArray[np.int64]"
]
"""Takes a batch's Arrow columns before any expression, the `Origin` of those that expressions read,
and the indices of the selected rows. Returns the `RowBatch.input_indices` of those rows."""


class Columns(NamedTuple):
    """The first `numeric_count` of `field_count` fields are numeric. The label is not a field."""

    field_count: int
    numeric_count: int
    options: RowOptions = DEFAULT_OPTIONS
    list_count: int = 0
    """The number of list fields, which `field_count` does not include."""
    has_weights: bool = False
    segment_count: int = 0
    declared_features: FeatureSpec | None = None
    """Read it through `features`."""
    has_segment_names: bool = False
    """Whether batches have `segment_names`, which only inspection needs."""
    has_times: bool = False
    """Whether batches have `times`."""
    time_field_index: int | None = None
    """The timestamp feature that gives those times, if the files have none."""
    time_kind: TimeKind | None = None
    excluded_intervals: tuple[TimeInterval, ...] = ()
    """Like `time_kind`, those of one file. `open_cursor` sets them if it reads the time column."""
    label_count: int = 1
    has_positions: bool = False
    has_row_keys: bool = False
    """Whether batches have `positions` and `row_keys`."""
    has_time_ranks: bool = False
    """Whether the batches of a file whose times are plain numbers have `time_ranks`."""
    requires_times: bool = False
    """Whether a row is malformed if its time is invalid."""
    allows_time_gaps: bool = False
    """Whether the JSON key of the time may disappear, because the job's filter is not applied."""
    file_starts: tuple[tuple[int, str], ...] = ()
    """If one batch has several files, the index of the first record and the name of each."""
    lookup_tables: Mapping[str, LookupRows] = {}
    """By name of `data.lookups`, the table for rows that do not have its columns."""
    lookup_key_names: tuple[str, ...] = ()
    """The lookups of which batches have `lookup_keys`, unless a file supplies all their columns."""
    record_inputs: InputRecorder | None = None
    """Only `importance` sets it, for a job with expressions or crosses."""

    @property
    def features(self) -> FeatureSpec:
        """How values become hashes. Columns that are only counted have the rules of version 1."""
        if self.declared_features is not None:
            return self.declared_features
        return create_released_spec(tuple(map(str, range(self.field_count))), self.numeric_count)

    @property
    def value_count(self) -> int:
        """The number of raw numeric values that a row keeps."""
        return self.numeric_count if self.options.has_numeric_values else 0

    @property
    def dimension_count(self) -> int:
        """The number of columns of `RowBatch.vector_values`."""
        fields = self.declared_features.vector_fields if self.declared_features else ()
        return sum(field.vector.length for field in fields)

    @property
    def record_size(self) -> int:
        """The bytes of a parsed row, without its list values."""
        other_count = self.has_weights + 2 * self.has_times + self.list_count + self.segment_count
        other_count += self.dimension_count
        flag_count = self.label_count if self.label_count > 1 else 0
        return 4 * (1 + self.field_count + self.value_count + other_count) + flag_count


class SegmentSpelling(NamedTuple):
    """One spelling of a value of a segment column."""

    column_index: int
    hash: int
    canonical_hash: int
    writer: str | None
    """The file whose writer chose this spelling, "" for a string, whose spelling is its value, or
    None for a spelling that files outside a sample may have."""


class ValueSample(NamedTuple):
    """The values of one column in a batch, without most repetitions."""

    name: str
    is_numeric: bool
    file_name: str
    """Empty for the values of partition directories, which have one writer in all files."""
    records: "NDArray[np.uint64]"
    """For each value: its flags (see `data/features/notations.py`), the hash of its canonical
    text, and that of its spelling."""
    storage: Literal["delimited", "string", "typed"] = "delimited"
    """Whether the values are CSV or TSV text, strings of another format, or of another type."""

    @property
    def flags(self) -> "NDArray[np.int64]":
        """The class and the notation of each value."""
        return self.records[:, 0].view("int64")


class HashColumn(NamedTuple):
    """One scalar field of consecutive stored rows, as a dictionary."""

    indices: "NDArray[Any]"
    """For each row, the index of its entry, as uint16 or uint32."""
    entries: "NDArray[Any]"
    """The uint32 hashes. With `hash_integers`, int64 values instead, of which entry 0 is null."""
    codes: "NDArray[np.uint16] | None" = None
    """The spelling code of each entry, if the field is watched and has any."""
    hash_integers: "Callable[[NDArray[np.int64]], NDArray[np.uint32]] | None" = None
    null_hash: int = 0


class VectorDimensions(NamedTuple):
    """The columns of `RowBatch.vector_values`, as a model with a hashed table reads them."""

    hashes: "NDArray[np.uint32]"
    """One per column, the same in all rows."""
    lengths: "NDArray[np.int32]"
    """The number of columns of each vector."""


@dataclass(frozen=True)
class RowBatch:
    """Consecutive parsed rows."""

    labels: "NDArray[np.float32]"
    """Shape (row_count,). Of several labels the first, also in rows that its head does not use."""
    hashes: "NDArray[np.uint32]"
    """Shape (row_count, field_count), C order. One uniform 32-bit hash per field, also for a
    missing value. A model maps it to the hash bucket `hash * hash_bucket_count >> 32`."""
    numeric_values: "NDArray[np.float32] | None" = None
    """Shape (row_count, numeric_count), C order, if `RowOptions` asks for it. NaN is missing, and
    a value can be infinite."""
    skipped_row_count: int = 0
    """Malformed rows that were left out. Each is counted in exactly one batch of an input."""
    excluded_row_count: int = 0
    """Rows that the filter left out."""
    weights: "NDArray[np.float32] | None" = None
    """Shape (row_count,), finite and not negative. None if every row has the weight 1."""
    times: "NDArray[np.float64] | None" = None
    """Shape (row_count,), if they were requested: `data.time` in microseconds since 1970 UTC, or
    its value if it is a plain number."""
    list_lengths: "NDArray[np.int32] | None" = None
    """Shape (row_count, list_count), C order, if the job has list fields. A length can be 0."""
    list_hashes: "NDArray[np.uint32] | None" = None
    """The hashes of all list values, row by row and within a row field by field."""
    vector_values: "NDArray[np.float32] | None" = None
    """Shape (row_count, dimension_count), C order, if the job has `data.vectors`: their elements,
    side by side. They are finite, except that all those of a missing vector are NaN."""
    vector_dimensions: VectorDimensions | None = None
    """Only within a model, in a result of `encode_vectors`, whose `vector_values` are scaled."""
    segment_hashes: "NDArray[np.uint32] | None" = None
    """Shape (row_count, segment_count), C order, if the job has `data.segments`."""
    segment_indices: "NDArray[np.uint8] | None" = None
    """The same shape, only for evaluation: the index of each hash among `SegmentColumn.hashes`."""
    split_hashes: "NDArray[np.uint64] | None" = None
    """Shape (row_count,), from the reader: `data.holdout_fraction` holds out the lowest ones."""
    value_hashes: "NDArray[np.uint64] | None" = None
    """Shape (row_count,), from the reader: the hash of the fields of `HoldoutKey.value_keys`."""
    has_members: "NDArray[np.bool_] | None" = None
    """Whether each row has a value in each of `FeatureSpec.cross_only_names`, if there are any."""
    label_flags: "NDArray[np.uint8] | None" = None
    """Shape (row_count, label_count), C order, for several labels: the bits of `core/labels.py`."""
    label_intervals: "NDArray[np.uint32] | None" = None
    """The same shape, from a join with delayed labels: the part of the row's window that the head
    trains on, also if that window is open. See `data/labels/intervals.py`."""
    label_index: int = 0
    """The label that `labels` has, in a result of `select_head`."""
    positions: "NDArray[np.int64] | None" = None
    """Shape (row_count,), if requested: the stored index in a file, or the offset in its text.
    For negative sampling, the reader adds an offset that distinguishes the files."""
    negative_rates: "NDArray[np.float32] | None" = None
    """Shape (row_count, label_count), C order, after negative sampling: the probability with which
    each head keeps the row if it is negative. A positive row has one too, for its log odds."""
    row_indices: "NDArray[np.uint32] | None" = None
    """The same shape: the row's index among each head's rows in its task, before sampling."""
    row_keys: "NDArray[np.uint64] | None" = None
    """Shape (row_count, 2), if requested: the hash of `data.row_id`, or 0 if that is missing."""
    time_ranks: "NDArray[np.int64] | None" = None
    """Shape (row_count,), if requested: integers in the order of `times` before their rounding."""
    lookup_flags: "NDArray[np.uint8] | None" = None
    """Shape (row_count, lookup_count), only for training rows: the bits of `core/lookups.py`."""
    lookup_keys: "NDArray[np.int64] | None" = None
    """Shape (row_count, lookup_count, 3), if requested: the `Keys` of `data/lookups/keys.py`."""
    input_indices: "NDArray[np.int64] | None" = None
    """Shape (row_count,), with `Columns.record_inputs`: the row's index among the recorded ones."""
    hash_columns: tuple[HashColumn, ...] | None = None
    """Only within a reader that has set `RowRequest.accepts_hash_columns`: the scalar fields of
    these and other rows. `hashes` then has no columns: see `assemble_hashes`."""
    column_indices: "NDArray[np.uint32] | None" = None
    """Shape (row_count,): each row's index in the `indices` of `hash_columns`."""
    segment_names: dict[SegmentSpelling, str | None] | None = None
    """The text of frequent `segment_hashes`, if it was requested."""
    value_samples: tuple[ValueSample, ...] = ()
    """One or more for each hashed column, if `FeatureSpec.is_provisional`."""
    observations: tuple[object, ...] = ()
    """What the reader reports to the members of `data/profile/`, each of which selects its own
    type. Like a count of dropped rows, each is in exactly one batch of an input."""

    @property
    def row_count(self) -> int:
        """The number of rows, without the skipped ones."""
        return len(self.labels)

    @property
    def size(self) -> int:
        """The bytes of all arrays."""
        return sum(getattr(value, "nbytes", 0) for value in vars(self).values())

    @property
    def list_value_count(self) -> int:
        """The number of values in all lists."""
        return 0 if self.list_hashes is None else len(self.list_hashes)
