"""The `[data]` table."""

import datetime
import math
import re
from typing import Annotated, Literal

import msgspec

from scatterfit.config.features import ColumnType, FeatureSpec
from scatterfit.config.section import ConfigSection

MAX_FIELD_COUNT = 500
MAX_LABEL_COUNT = 4
MAX_LOOKUP_COUNT = 8
MAX_SEGMENT_COLUMN_COUNT = 8
CRITEO_FIELD_COUNTS = (13, 26)

_DELIMITER = re.compile(r'(?![A-Za-z0-9 "\\\r\n])[\x01-\x7f]')

FieldCount = Annotated[int, msgspec.Meta(ge=0, le=MAX_FIELD_COUNT)]
ColumnNames = Annotated[tuple[str, ...], msgspec.Meta(max_length=MAX_FIELD_COUNT)]
Format = Literal["criteo", "csv", "tsv", "jsonl", "parquet"]
Quoting = Literal["standard", "backslash", "none"]
SkippedRowCount = Annotated[int, msgspec.Meta(ge=0, le=10**15)]
ColumnName = Annotated[str, msgspec.Meta(min_length=1)]
WindowBound = Annotated[float, msgspec.Meta(ge=-1e10, le=1e10)]
LabelNames = Annotated[tuple[str, ...], msgspec.Meta(min_length=1, max_length=MAX_LABEL_COUNT)]
Spellings = Literal["distinct", "equal"]
TimeRange = tuple[str, str]


class EventsConfig(ConfigSection, frozen=True, kw_only=True, omit_defaults=True):
    """A stream of events. The label NAME is 1 for a row that has an event within its window."""

    input: str | tuple[str, ...]
    """The events, in the notation and any format of `data.train`."""
    key: ColumnName
    """The events' column or derived column that matches `data.row_id`."""
    time: ColumnName
    """The events' column or derived column with each event's time."""
    window_seconds: tuple[WindowBound, WindowBound]
    """The least and the greatest value of the event's time minus the row's, both included."""
    lateness_seconds: Annotated[float, msgspec.Meta(ge=0, le=1e10)] = 86_400
    """How long after its `time` an event may arrive. The head of a conditional label trains on rows
    whose window is open with their events until this long before the cutoff. A value of at least
    the window's end trains only on closed rows."""
    filter: str | None = None
    """A SQL expression, which may have `{date}`. Only events for which it is true are used."""
    derived: dict[str, str] = msgspec.field(default_factory=dict)
    """Like `data.derived`, for the events."""
    column_types: dict[str, ColumnType] = msgspec.field(default_factory=dict)
    """Like `data.column_types`, for the events."""
    format: Format | None = None
    """Like `data.format`, for the events."""
    column_names: tuple[str, ...] = ()
    """Like `data.column_names`, for the events."""
    delimiter: str | None = None
    """Like `data.delimiter`, for the events."""
    quoting: Quoting | None = None
    """Like `data.quoting`, for the events."""
    max_skipped_row_count: SkippedRowCount = 0
    """The number of malformed records that the events may contain."""

    def __post_init__(self) -> None:
        if self.window_seconds[0] > self.window_seconds[1]:
            raise ValueError(f"window_seconds {list(self.window_seconds)} ends before it starts")

    @property
    def window_microseconds(self) -> tuple[int, int]:
        """`window_seconds` in the unit of all times."""
        return round(self.window_seconds[0] * 1e6), round(self.window_seconds[1] * 1e6)

    @property
    def lateness_microseconds(self) -> int:
        """`lateness_seconds` in the unit of all times."""
        return round(self.lateness_seconds * 1e6)


class LookupConfig(ConfigSection, frozen=True, kw_only=True, omit_defaults=True):
    """A table that is joined to the rows by a key. Its columns are `NAME.COLUMN`."""

    input: str | tuple[str, ...]
    """The table, in the notation and any format of `data.train`."""
    keys: Annotated[dict[ColumnName, ColumnName], msgspec.Meta(min_length=1)]
    """By column or derived column of the rows, the table's column that must equal it."""
    time: ColumnName | None = None
    """The table's column with the time of each version. A row gets the latest version at or before
    its `data.time`. Without it, no key may be repeated."""
    delay_seconds: Annotated[float, msgspec.Meta(ge=0, le=1e8)] = 0.0
    """A version counts only this long after its `time`, such as the time until serving has it."""
    min_match_rate: Annotated[float, msgspec.Meta(ge=0, le=1)] | None = None
    """The least share of the rows with a key that must find a table row. The default is 0.01, or 0
    if `data.filter` reads the table."""
    method: Literal["broadcast", "exchange"] | None = None
    """Whether each worker loads the whole table, or a stage sends it only the rows that it needs.
    The default follows from the table's size. It never changes the model's bits."""
    max_inspection_mb: Annotated[int, msgspec.Meta(ge=0, le=10**9)] = 512
    """The client loads a table of up to this decoded size, to inspect the rows with their real
    values. It needs about twice that memory. Of a larger table, it may see only a sample."""
    derived: dict[str, str] = msgspec.field(default_factory=dict)
    """Like `data.derived`, on one row of the table."""
    column_types: dict[str, ColumnType] = msgspec.field(default_factory=dict)
    """Like `data.column_types`, for the table's `derived`."""
    format: Format | None = None
    """Like `data.format`, for the table."""
    column_names: tuple[str, ...] = ()
    """Like `data.column_names`, for the table."""
    delimiter: str | None = None
    """Like `data.delimiter`, for the table."""
    quoting: Quoting | None = None
    """Like `data.quoting`, for the table."""

    def __post_init__(self) -> None:
        if self.delay_seconds and self.time is None:
            raise ValueError(f"delay_seconds is {self.delay_seconds}, but time is not set")


class DataConfig(ConfigSection, frozen=True, kw_only=True):
    """The input files and their format."""

    train: str | tuple[str, ...]
    """A path, directory, glob, s3:// or iceberg:// URL, or a list. Relative to the job file."""
    holdout: str | tuple[str, ...] = ()
    """The rows that the final model is evaluated on, in the same notation."""
    holdout_fraction: Annotated[float, msgspec.Meta(gt=0, le=0.5)] | None = None
    """Instead of `holdout`: the fraction of the rows of `train` that is only evaluated on."""
    time: str | None = None
    """The column, derived column or partition key with each row's time. The default is the date
    in each file's path. A plain number only orders the rows."""
    train_range: TimeRange | None = None
    """The first `time` to train on and the first one after them, which may have `{date}`."""
    holdout_range: TimeRange | None = None
    """Instead of `holdout`: the range of `time` whose rows of `train` are only evaluated on."""
    format: Format | None = None
    """The file format. The default, like the compression, follows from each file's content."""
    column_names: tuple[str, ...] = ()
    """The names of all columns, in order, for text without a header."""
    delimiter: str | None = None
    """The character between the values of text. The default follows from each file's first line."""
    row_id: ColumnName | None = None
    """The column or derived column that identifies a row. Of the records with one id, the one with
    the lowest `time` counts, and then the first in the listing."""
    label: str | LabelNames = "label"
    """The name of the label, or a list of up to four. Each is a column or a table of `events`."""
    events: dict[str, EventsConfig] = msgspec.field(default_factory=dict)
    """By label, the stream of events that is joined with the rows on `row_id`."""
    lookups: Annotated[dict[str, LookupConfig], msgspec.Meta(max_length=MAX_LOOKUP_COUNT)] = (
        msgspec.field(default_factory=dict)
    )
    """By name, a table whose columns the rows get by their keys."""
    conditional_labels: dict[str, str] = msgspec.field(default_factory=dict)
    """By label, its condition: another label, without which it is 0. Its head predicts the
    probability among the rows whose condition is 1."""
    serving_values: dict[str, bool | int | float | str] = msgspec.field(default_factory=dict)
    """By column that requests lack, such as the position, the value to predict with then. An
    empty string is a missing value."""
    label_delay_seconds: Annotated[float, msgspec.Meta(ge=0, le=1e10)] | None = None
    """The time after which a row's label is complete. 0 declares that all labels are."""
    label_cutoff: str | None = None
    """The instant up to which labels are known, which may have `{date}`. The default is the 99.9th
    percentile of each event stream's times, or for label columns of the rows' times."""
    weight: str | None = None
    """The column with each row's weight in training and in every metric. A missing weight is 1."""
    weight_kind: Literal["count", "importance"] | None = None
    """`count` if a row stands for `weight` impressions, or `importance` if it is a sampled one.
    Rows that are grouped by their features and label need it."""
    filter: str | None = None
    """A SQL expression, which may have `{date}`. Only rows for which it is true are used."""
    max_search_mb: Annotated[int, msgspec.Meta(ge=0, le=10**9)] = 1024
    """If `filter` keeps no sampled row, the client reads all of an input of up to this size, and
    refuses a larger one."""
    numeric: ColumnNames = ()
    """The names of the numeric columns."""
    categorical: ColumnNames = ()
    """The names of the categorical columns: also lists, struct fields such as `device.os`, and
    derived columns."""
    vectors: ColumnNames = ()
    """The names of the columns with lists of numbers of one length, such as embeddings."""
    derived: dict[str, str] = msgspec.field(default_factory=dict)
    """Further columns by name, each a SQL expression on one row."""
    column_types: dict[str, ColumnType] = msgspec.field(default_factory=dict)
    """The types of columns that expressions read. The default is the declared or sampled type."""
    spellings: dict[str, Spellings] = msgspec.field(default_factory=dict)
    """By categorical column, whether `2.1` and `2.10`, or `007` and `7`, are `distinct` values or
    `equal` ones. By default they are distinct if one file has both."""
    crosses: Annotated[tuple[ColumnNames, ...], msgspec.Meta(max_length=MAX_FIELD_COUNT)] = ()
    """Lists of columns. Each list adds a feature: the combination of those columns' values."""
    optional_columns: ColumnNames = ()
    """The columns that count as missing in a file that lacks them, including the key of events."""
    segments: Annotated[tuple[str, ...], msgspec.Meta(max_length=MAX_SEGMENT_COLUMN_COUNT)] = ()
    """The columns whose most frequent values each get holdout metrics of their own."""
    numeric_field_count: FieldCount = CRITEO_FIELD_COUNTS[0]
    """Without column names: the number of numeric columns, which are then I1, I2 and so on."""
    categorical_field_count: FieldCount = CRITEO_FIELD_COUNTS[1]
    """Without column names: the number of categorical columns, which are then C1, C2 and so on."""
    quoting: Quoting | None = None
    """How CSV and TSV write a quote inside quotes: doubled, after a backslash, or no quoting. The
    default is `standard`, but refuses a file whose quoted lines may also be rows."""
    max_skipped_row_count: SkippedRowCount = 0
    """The number of malformed rows that `train` and `holdout` may each contain."""
    shuffle: bool | None = None
    """`true` trains in a seeded random order, and `false` in file order. The default keeps file
    order unless the rows are grouped by the label or by a feature other than time."""
    features: FeatureSpec | None = None
    """Set by inspection, never by a job file. None in what release 0.1.0 stored."""
    is_holdout: bool = False
    """Set by inspection, never by a job file. Whether rows may have the columns of `lookups`."""
    undelayed_labels: tuple[str, ...] = ()
    """Set by inspection, never by a job file. The labels of `events`, to which
    `label_delay_seconds` does not apply even in an input that has them as columns."""
    table_schemas: dict[str, bytes] = msgspec.field(default_factory=dict)
    """Set by inspection, never by a job file. The Arrow schema of each input table."""
    path_templates: dict[str, tuple[str, datetime.date | None]] = msgspec.field(
        default_factory=dict
    )
    """Set by `load_job`. For each expanded path, its template and its day, if it has only one."""
    undated_event_filters: dict[str, str] = msgspec.field(default_factory=dict)
    """Set by `load_job`. By label whose events' filter depends on `{date}`, the other conditions
    of that filter, or an empty string if they cannot be separated."""

    def __post_init__(self) -> None:
        keys = [k for k in ("holdout", "holdout_fraction", "holdout_range") if getattr(self, k)]
        if len(keys) > 1:
            raise ValueError(f"{keys[0]} and {keys[1]} exclude each other")
        counts = (self.numeric_field_count, self.categorical_field_count)
        if self.has_column_names and counts != CRITEO_FIELD_COUNTS:
            raise ValueError("numeric and categorical exclude the two keys that end in field_count")
        if not sum(counts):
            raise ValueError("numeric_field_count and categorical_field_count are both 0")
        if len(set(self.segments)) < len(self.segments):
            raise ValueError("segments lists a column more than once")
        for names in (self.numeric, self.categorical, self.vectors):
            if repeated := [name for name in names if names.count(name) > 1]:
                raise ValueError(f"the column {repeated[0]!r} is listed more than once")
            if labels := [name for name in self.label_names if name in names]:
                raise ValueError(f"the label column {labels[0]!r} is also listed as a feature")
        for name, value in self.serving_values.items():
            if isinstance(value, float) and not math.isfinite(value):  # JSON would store null.
                raise ValueError(
                    f'serving_values.{name} is {value}, expected a finite number, or "" for a '
                    "missing value"
                )
        self._check_labels()
        self._check_crosses()
        self._check_vectors()
        categorical_names = {*self.list_feature_columns(), *self.segments} - {*self.numeric}
        if unknown := self.spellings.keys() - categorical_names - {*self.categorical}:
            raise ValueError(f"spellings has {min(unknown)!r}, which is no categorical column")
        if self.column_names and self.format in ("jsonl", "parquet"):
            raise ValueError(f"column_names is for delimited text, but format is {self.format!r}")
        if self.delimiter is not None and not _DELIMITER.fullmatch(self.delimiter):
            raise ValueError(
                f"delimiter is {self.delimiter!r}, expected one ASCII character other than a "
                'letter, digit, space, quote, backslash or line break, such as "\\t" or "\\u0001"'
            )

    def _check_labels(self) -> None:
        if len({name.casefold() for name in self.label_names}) < len(self.label_names):
            raise ValueError("label lists a name more than once")
        for name in self.events:
            if name in self.derived:
                raise ValueError(f"{name!r} is both a table of events and a derived column")
        for name, condition in self.conditional_labels.items():
            if condition in self.conditional_labels:
                raise ValueError(f"conditional_labels.{name}: {condition!r} is itself conditional")

    def _check_crosses(self) -> None:
        member_sets = [frozenset(name.casefold() for name in cross) for cross in self.crosses]
        for cross, members in zip(self.crosses, member_sets, strict=True):
            if len(cross) < 2 or len(members) < len(cross):
                raise ValueError(f"the cross {list(cross)} needs two or more distinct columns")
            if members.intersection(map(str.casefold, self.label_names)):
                raise ValueError(f"the cross {list(cross)} has the label column as a member")
            if member_sets.count(members) > 1:
                raise ValueError(f"the cross {list(cross)} is listed more than once")

    def _check_vectors(self) -> None:
        scalar_uses = {
            "numeric": self.numeric,
            "categorical": self.categorical,
            "crosses": [name for cross in self.crosses for name in cross],
            "segments": self.segments,
            "spellings": self.spellings,
        }
        for key, names in scalar_uses.items():
            if shared_names := [name for name in self.vectors if name in names]:
                raise ValueError(f"{key} has {shared_names[0]!r}, which is listed in vectors")

    @property
    def label_names(self) -> tuple[str, ...]:
        """The labels in the order of the model's heads."""
        return (self.label,) if isinstance(self.label, str) else self.label

    @property
    def first_label(self) -> str:
        """The label that `metrics` describes."""
        return self.label_names[0]

    @property
    def label_columns(self) -> tuple[str, ...]:
        """The labels that are columns of the rows, as opposed to results of the join."""
        return tuple(name for name in self.label_names if name not in self.events)

    def create_stream_config(self, name: str) -> "DataConfig":
        """Return the table that reads `events[name]`: as `train`, with the key as `row_id`."""
        keys = msgspec.structs.asdict(self.events[name])
        del keys["window_seconds"], keys["lateness_seconds"]
        keys["table_schemas"] = self.table_schemas
        keys["optional_columns"] = tuple({keys["key"]}.intersection(self.optional_columns))
        return DataConfig(train=keys.pop("input"), row_id=keys.pop("key"), **keys)

    def create_lookup_config(self, name: str) -> "DataConfig":
        """Return the table that reads `lookups[name]` as `train`. Its features are the keys."""
        lookup = self.lookups[name]
        prefix = f"{name}."
        optional_names = (key for key in self.optional_columns if key.startswith(prefix))
        return DataConfig(
            train=lookup.input,
            label="the absent label",
            categorical=tuple(dict.fromkeys(lookup.keys.values())),
            optional_columns=tuple(key.removeprefix(prefix) for key in optional_names),
            derived=lookup.derived,
            column_types=lookup.column_types,
            format=lookup.format,
            column_names=lookup.column_names,
            delimiter=lookup.delimiter,
            quoting=lookup.quoting,
            table_schemas=self.table_schemas,
        )

    @property
    def has_only_plain_columns(self) -> bool:
        """Whether a row is just its label and one column per feature."""
        has_expressions = self.filter is not None or self.derived
        has_other_columns = has_expressions or self.weight or self.crosses or self.segments
        has_other_columns = has_other_columns or self.vectors
        has_other_inputs = self.events or self.lookups
        return not (has_other_columns or has_other_inputs or len(self.label_names) > 1)

    @property
    def has_holdout(self) -> bool:
        """Whether the job evaluates its model."""
        return bool(self.holdout or self.holdout_fraction or self.holdout_range)

    @property
    def has_column_names(self) -> bool:
        """Whether the job names its feature columns."""
        return bool(self.numeric or self.categorical or self.vectors)

    def get_field_counts(self) -> tuple[int, int]:
        """Return the number of numeric and of categorical fields."""
        if self.has_column_names:
            return len(self.numeric), len(self.categorical)
        return self.numeric_field_count, self.categorical_field_count

    def list_feature_columns(self) -> list[str]:
        """Return the column name of each field and of each member of a cross."""
        return [*self.list_field_names(), *(name for cross in self.crosses for name in cross)]

    def list_field_names(self) -> list[str]:
        """Return the column name of each field: numeric ones, categorical ones, then vectors."""
        if self.has_column_names:
            return [*self.numeric, *self.categorical, *self.vectors]
        counts = zip("IC", self.get_field_counts(), strict=True)
        return [f"{prefix}{index + 1}" for prefix, count in counts for index in range(count)]
