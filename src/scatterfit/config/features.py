"""The feature spec: what inspection decides about the fields, stored with a run and its export."""

from collections.abc import Sequence
from functools import lru_cache
from itertools import accumulate, pairwise
from typing import Literal

import msgspec

FEATURE_VERSION = 6
"""Names the rules by which a value becomes a hash. Release 0.1.0 has version 1."""

ColumnType = Literal[
    "boolean", "integer", "float", "date", "timestamp", "string", "verbatim",
    "boolean[]", "integer[]", "float[]", "date[]", "timestamp[]", "string[]", "verbatim[]",
]  # fmt: skip
"""How an expression sees a column. Unlike a string, verbatim text cannot be given as a number."""

FieldKind = Literal["numeric", "categorical", "vector", "cross"]

ValueKind = Literal["text", "word", "integer", "instant", "zoned_instant"]
"""What a categorical column holds. A word has no spaces, and a zoned instant may name its zone."""


class ValueRules(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What training has decided about the values of one column."""

    kept_notations: tuple[str, ...] = ()
    """The notations, such as `fraction` or `NA`, that are hashed as spelled instead of as
    canonical text, because that would merge values which one file has kept apart."""
    kind: ValueKind = "text"
    """A categorical value that cannot have this kind is refused. Text can be anything."""
    time_unit: int = 0
    """For a numeric column of instants, the units per second. Other units are refused."""
    lossy_types: tuple[str, ...] = ()
    """Which of `boolean`, `null` and `number` a CSV reader would turn a hashed spelling into."""


_DEFAULT_RULES = ValueRules()


class TimeString(msgspec.Struct, frozen=True):
    """A part of a column whose sampled strings are times."""

    path: tuple[str, ...]
    """The keys of a member of JSON objects, or none for the column itself."""
    type_name: str
    """The type of a column with those strings."""


class InputType(msgspec.Struct, frozen=True, omit_defaults=True):
    """The type with which one expression reads one column, in training and in serving."""

    name: str
    """DuckDB's name of the type. A `ColumnType` selects the rules of feature version 2."""
    is_text: bool = False
    """Whether training read delimited text, so that an empty string, `\\N` and NaN are null."""
    is_verbatim: bool = False
    """Whether a number cannot replace a string, because strings such as `01234` occur."""
    implied_name: str = ""
    """If nothing declares the type, what the text may mean besides its strings: DOUBLE, BOOLEAN,
    or VARCHAR for strings without the space that follows a delimiter. For JSON objects, it applies
    to their members."""
    has_integers: bool = False
    """Whether a VARCHAR replaces an integer type, so that null markers are null and 7.0 is 7."""
    time_strings: tuple[TimeString, ...] = ()
    """The strings that are times where an expression compares them. Earlier releases have none."""

    @property
    def is_version_2(self) -> bool:
        """Whether `name` is a `ColumnType`."""
        return self.name.islower()


class VectorSpec(msgspec.Struct, frozen=True):
    """The vectors of one field. The built-in models center and scale them by these values."""

    center: tuple[float, ...] = ()
    """One value per dimension. Empty until inspection has seen a vector."""
    scale: float = 0.0
    """The root mean square distance from `center`. 0 until inspection has read its sample."""
    norm: float = 1.0
    """The norm that a model with a hashed table gives to a vector at the distance `scale`."""

    @property
    def length(self) -> int:
        """The number of dimensions."""
        return len(self.center)


class Field(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """One feature of a row: a column, a struct field, a derived column or a cross."""

    name: str
    kind: FieldKind
    hash_key: int
    """Separates the hashes of this field from all others. It stays along a warm-start chain."""
    is_list: bool = False
    """Whether a row has any number of values instead of one. A cross with a list is a list."""
    boundaries: tuple[float, ...] = ()
    """For a numeric field, the ascending bin boundaries. Without any, bins are logarithmic."""
    first_bin_index: int = 0
    """Only from earlier releases: where the indices start without `bin_indices`."""
    bin_indices: tuple[int, ...] = ()
    """What is hashed for each bin, once a warm start has divided one."""
    cycle_hour_count: int = 0
    """For a timestamp, 24 or 168 if its last bin is divided by the hour of the day or the week."""
    units_per_hour: int = 0
    """With `cycle_hour_count`, the difference of two values that are one hour apart."""
    moved_ranges: tuple[tuple[float, float], ...] = ()
    """The ranges of the chain's last consecutive samples that were mostly in one bin."""
    has_provisional_bins: bool = False
    """Whether no sample of a numeric field has had two values yet. The next one chooses bins."""
    members: tuple[str, ...] = ()
    """For a cross, the names of the columns that it combines."""
    vector: VectorSpec = VectorSpec()
    """For a vector field, whose one hash only tells whether a row has a vector."""
    is_looked_up: bool = False
    """Whether it depends on `data.lookups`, so that it is no part of a row's identity."""

    def get_bin_indices(self) -> tuple[int, ...] | range:
        """Return what is hashed for the bin before each boundary, and for the last bin."""
        first = self.first_bin_index
        return self.bin_indices or range(first, first + len(self.boundaries) + 1)


class FieldProfile(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What inspection has seen of one field in the training input."""

    name: str
    row_count: int
    """The rows behind this profile: a sample, or all rows of a small input."""
    missing_share: float
    """The share of those rows without a value."""
    distinct_count: int
    """The number of distinct hashes in those rows, without that of a missing value."""
    frequent_hashes: bytes
    """The hashes of the most frequent values, as little-endian uint32."""
    frequent_share: float
    """The share of the values, without missing ones, that have one of `frequent_hashes`."""
    inherited_hashes: bytes = b""
    """The other frequent values of the earlier runs in a warm-start chain, the newest first."""


class SegmentColumn(msgspec.Struct, frozen=True):
    """A column of `data.segments`, and its most frequent values in the holdout's sample."""

    name: str
    hashes: tuple[int, ...]
    """Ascending."""
    values: tuple[str | None, ...]
    """The text of each hash. None is the missing value."""
    aliases: tuple[tuple[int, int], ...] = ()
    """The hash of each further spelling of a value, with the index of that value."""
    field_index: int | None = None
    """If set, the values are ranges of this numeric field, and `aliases` has all its bins."""


class HoldoutKey(msgspec.Struct, frozen=True):
    """What `data.holdout_fraction` hashes. It stays along a warm-start chain."""

    hash_keys: tuple[int, ...]
    """The `hash_key` of each hashed field."""
    has_context: bool
    """Whether the preceding rows are hashed too, because independent rows have equal features."""
    copy_count: int = 1
    """If above 1, the input is read whole, and this many occurrences of a row share a hash."""
    value_keys: tuple[int, ...] | msgspec.UnsetType = msgspec.UNSET
    """The `hash_key` of each numeric field whose value is hashed, since its bins depend on a
    sample. An unset field is not encoded, so the keys of earlier releases keep their digests."""


ROW_ID_KEY = HoldoutKey((), has_context=False)
"""Hashes `data.row_id` instead of fields."""


class FeatureSpec(msgspec.Struct, frozen=True, kw_only=True):
    """Training, evaluation and serving all derive a row's hashes from this and nothing else."""

    version: int = FEATURE_VERSION
    fields: tuple[Field, ...]
    """In the order of a batch: numeric, categorical and vector fields, crosses, and all lists."""
    hash_key_count: int = 0
    """The keys that this spec and its warm-start chain have used, also for dropped fields."""
    column_types: dict[str, str] = {}
    """The sampled type of each column that an expression reads. In version 2, a `ColumnType`."""
    object_structures: dict[str, str] = {}
    """For the columns of JSON objects that an expression reads as structs, the sampled members as
    DuckDB's `json_structure` gives them. A member that had no value is `NULL`."""
    expression_types: dict[str, dict[str, InputType]] = {}
    """By the job key of an expression, the type of each input column. Empty in version 2."""
    profiles: tuple[FieldProfile, ...] = ()
    """One per field, or none. Like `segments`, they have no effect on any hash."""
    positive_fingerprints: bytes = b""
    """Of some positive training rows, as little-endian uint64, by which `evaluate` knows them."""
    segments: tuple[SegmentColumn, ...] = ()
    has_spelled_segments: bool = False
    """Whether a segment column is hashed as spelled. Earlier releases hashed canonical text."""
    holdout_key: HoldoutKey | None = None
    value_rules: dict[str, ValueRules] = {}
    """By column name. Read it through `get_value_rules`."""
    rewritten_notations: dict[str, tuple[str, ...]] = {}
    """By categorical column, the notations that a sample of this warm-start chain has hashed as
    canonical text. Empty in what earlier releases stored."""
    object_paths: tuple[str, ...] = ()
    """Where training had maps, JSON or NaN, which Python objects do not tell from structs and
    nulls. Examples are `user.tags.MAP`, `user.JSON` and `prices.[].NaN`. A column that crosses or
    expressions read can also have `LIST` and `MISSING`, and `page.position.PARENT.page` names a
    parent that matters for a serving value. Earlier releases have `os.NULL` instead of
    `null_words`. This and the next three fields come from the sample in a run's spec, and from all
    rows in its export."""
    json_keys: dict[str, tuple[str, ...]] = {}
    """By column of JSON objects, their dotted keys."""
    null_words: dict[str, tuple[str, ...]] = {}
    """By column of delimited text that an expression reads as strings, words such as `NULL`."""
    fractions: dict[str, tuple[str, ...]] = {}
    """By categorical column, texts such as `2.10` in this warm-start chain. Tasks report further
    ones only for these columns."""
    watched_notations: dict[str, int] = {}
    """By categorical column, the flags of the notations that are rewritten only because a sample
    has not shown two spellings of a value. A file that has them fails the run."""
    delimiters: tuple[str, ...] = ()
    """If `data.quoting` is `none` or `backslash`, those of the sampled training files. If there
    are any, that key does not apply to a file to score with another delimiter."""
    default_values: dict[str, str] = {}
    """`data.serving_values` as text. Only prediction sets it, so training needs those columns."""
    accepts_any_format: bool = False
    """Only prediction and `evaluate` set it: a file may have another format than in training."""
    kept_names: tuple[str, ...] = ()
    """Only scoring sets it: the columns that each batch has as a `RecordBatch` observation."""
    is_provisional: bool = False
    """Whether inspection is still sampling, so that batches need `value_samples`, and values
    outside `column_types` are reported."""

    @property
    def is_type_survey(self) -> bool:
        """Whether inspection only looks for values outside the sampled types, and keeps no row."""
        return self.is_provisional and bool(self.column_types) and not self.expression_types

    def get_value_rules(self, name: str) -> ValueRules:
        """Return the rules of the column `name`."""
        return self.value_rules.get(name, _DEFAULT_RULES)

    def get_input_types(self, key: str, input_names: Sequence[str]) -> dict[str, InputType]:
        """Return the types for the expression `key`, which depends on the columns `input_names`."""
        if key in self.expression_types:
            return self.expression_types[key]
        if self.version == 2 and not input_names:  # A constant needs a type to select the rules.
            return {"": InputType("timestamp")}
        types = self.column_types
        return {name: InputType(types[name]) for name in input_names if name in types}

    @property
    def scalar_fields(self) -> tuple[Field, ...]:
        """The fields of the columns of `RowBatch.hashes`."""
        return tuple(field for field in self.fields if not field.is_list)

    @property
    def list_fields(self) -> tuple[Field, ...]:
        """The fields of the columns of `RowBatch.list_lengths`."""
        return tuple(field for field in self.fields if field.is_list)

    @property
    def vector_fields(self) -> tuple[Field, ...]:
        """The scalar fields whose dimensions are the columns of `RowBatch.vector_values`."""
        return tuple(field for field in self.fields if field.kind == "vector")

    def list_vector_columns(self) -> list[tuple[Field, slice]]:
        """Return each vector field with its columns of `RowBatch.vector_values`."""
        ends = accumulate((field.vector.length for field in self.vector_fields), initial=0)
        slices = (slice(start, end) for start, end in pairwise(ends))
        return list(zip(self.vector_fields, slices, strict=True))

    @property
    def logged_hash_keys(self) -> frozenset[int]:
        """Those of the fields whose values no update of a lookup table changes."""
        return frozenset(field.hash_key for field in self.fields if not field.is_looked_up)

    @property
    def cross_only_names(self) -> tuple[str, ...]:
        """The members of crosses that are no fields: the columns of `RowBatch.has_members`."""
        names = {field.name for field in self.fields}
        return tuple(sorted({name for field in self.fields for name in field.members} - names))


def create_column_fields(
    names: Sequence[str], numeric_count: int, vector_count: int = 0
) -> list[Field]:
    """Return a field for each column, with its index as its hash key.

    The numeric columns are the first of `names`, and the vectors are the last.
    """
    fields = []
    for index, name in enumerate(names):
        kind: FieldKind = "numeric" if index < numeric_count else "categorical"
        if index >= len(names) - vector_count:
            kind = "vector"
        fields.append(Field(name=name, kind=kind, hash_key=index))
    return fields


@lru_cache(maxsize=16)
def create_released_spec(
    names: tuple[str, ...], numeric_count: int, vector_count: int = 0
) -> FeatureSpec:
    """Return the spec that release 0.1.0 implies for these columns."""
    fields = tuple(create_column_fields(names, numeric_count, vector_count))
    return FeatureSpec(version=1, fields=fields, hash_key_count=len(fields))
