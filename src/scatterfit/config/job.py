"""The job file."""

import datetime
import re
import time
import tomllib
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar

import msgspec
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.local_paths import expand_local_path
from scatterfit.config.lookups import check_lookups
from scatterfit.config.model import ModelConfig, ResolvedTraining, TrainingConfig, TunedSettings
from scatterfit.config.model_types import (
    BUILT_IN_TYPES,
    check_type_keys,
    list_unused_keys,
    load_model_type,
)
from scatterfit.config.nightly import (
    Hour,
    RegistryConfig,
    RunDate,
    ScheduleConfig,
    format_date,
    get_utc_date,
    has_date_template,
    join_date,
    split_date,
)
from scatterfit.config.overrides import Overrides, apply_overrides
from scatterfit.config.platform import (
    DEFAULT_LIFETIME_SECONDS,
    MAX_LIFETIME_SECONDS,
    FunctionConfig,
    StoreConfig,
)
from scatterfit.config.section import ConfigSection, PositiveFloat, extend_section
from scatterfit.config.sql.program import check_new_job, list_steps
from scatterfit.config.templates import INSTANT_KEYS, expand_dates, expand_value_dates, uses_date
from scatterfit.config.validation import describe_validation_error
from scatterfit.errors import InvalidJobError

TableType = TypeVar("TableType", bound=ConfigSection)

NAME_PATTERN = r"\A[A-Za-z0-9][A-Za-z0-9_.-]{0,39}\Z"
CATALOG_URL = re.compile(r"^iceberg://[^/]+/[^/]+")
OTHER_URL = re.compile(r"(?!s3://|iceberg://[^/]+/[^/])[A-Za-z][A-Za-z0-9]*://")
MAX_PARAMETER_COUNT = 10_000_000_000
MAX_NESTING_DEPTH = 64
"""Far below the recursion limit, so that every later step can encode `model.arguments`."""


class WorkersConfig(ConfigSection, frozen=True, kw_only=True):
    """The resources of a run. They never change the model's bits."""

    count: Annotated[int, msgspec.Meta(ge=1, le=4096)] | None = None
    """The most concurrent workers of any stage. The training has at most `shard_count`."""
    memory_mb: Annotated[int, msgspec.Meta(ge=128, le=10240)] | None = None
    """The memory of a worker that trains, and the most of any other. 1,769 MB are one vCPU."""
    lifetime_seconds: Annotated[int, msgspec.Meta(ge=1, le=MAX_LIFETIME_SECONDS)] = (
        DEFAULT_LIFETIME_SECONDS
    )
    """The time after which the platform kills an invocation."""
    update: Literal["broadcast", "working-sets"] | None = None
    """Whether a worker holds the whole table, or only the rows that its next round touches."""

    @property
    def has_working_sets(self) -> bool:
        return self.update == "working-sets"


class LimitsConfig(ConfigSection, frozen=True, kw_only=True):
    """The planner's deadline, and the bounds past which a run ends as `stalled`."""

    deadline_seconds: PositiveFloat = 300.0
    """The time within which the settings that a job leaves open should finish it. It stops no
    run. If `training.shard_count` is open, it changes that count and thus the model's bits."""
    max_cost_usd: PositiveFloat = 10.0
    """The bound on the bill of the whole run: metered function time, requests and storage."""
    stall_timeout_seconds: PositiveFloat = 120.0
    """The longest time without progress."""
    max_attempt_count: Annotated[int, msgspec.Meta(ge=2, le=100)] = 10
    """The number of invocations that may try the same worker's tasks in one round."""


class Job(ConfigSection, frozen=True, kw_only=True):
    """What to train, on which rows and with which resources."""

    name: Annotated[str, msgspec.Meta(pattern=NAME_PATTERN)] = "job"
    """The prefix of the run id: up to 40 letters, digits, `_`, `.` and `-`."""
    date: datetime.date | None = None
    """The value of `{date}`, and the date in the registry. The default is today, UTC."""
    hour: Hour | None = None
    """The hour of `date`, with which `{date}` is an instant. An hourly schedule implies it."""
    warm_start_run: str | None = None
    """The id of a succeeded run whose model and optimizer state this job continues from."""
    warm_start_version: Annotated[int, msgspec.Meta(ge=1)] | None = None
    """The last checkpoint of `warm_start_run`, if an earlier release left it unfinished."""
    data: DataConfig
    model: ModelConfig = ModelConfig()
    training: TrainingConfig = TrainingConfig()
    workers: WorkersConfig = WorkersConfig()
    limits: LimitsConfig = LimitsConfig()
    emulator: EmulatorConfig = EmulatorConfig()
    store: StoreConfig | None = None
    function: FunctionConfig | None = None
    schedule: ScheduleConfig | None = None
    registry: RegistryConfig | None = None

    def __post_init__(self) -> None:
        if self.registry is not None and not (
            self.data.has_holdout and self.model.task == "binary"
        ):
            raise ValueError(
                "the [registry] table requires data.holdout, data.holdout_range or "
                "data.holdout_fraction, and binary labels"
            )

    @property
    def run_date(self) -> RunDate | None:
        """The value of `{date}`."""
        return self.date and join_date(self.date, self.hour)


class ResolvedJob(Job, frozen=True, kw_only=True):
    """A job whose `[model]` and `[training]` have their defaults, which fixes the model's bits."""

    training: ResolvedTraining


class ResolvedWorkers(WorkersConfig, frozen=True, kw_only=True):
    count: Annotated[int, msgspec.Meta(ge=1, le=4096)]
    memory_mb: Annotated[int, msgspec.Meta(ge=128, le=10240)]


class PlannedJob(ResolvedJob, frozen=True, kw_only=True):
    """A job without an open setting, as the spec of a run stores it."""

    workers: ResolvedWorkers
    join_workers: ResolvedWorkers | msgspec.UnsetType = msgspec.UNSET
    """The fleet of the label join, unless `workers` runs it. A spec has this in its stages."""
    lookup_workers: ResolvedWorkers | msgspec.UnsetType = msgspec.UNSET
    """Likewise the fleet that exchanges large lookup tables. It needs `join_workers` for a join."""
    warm_up_count: int | msgspec.UnsetType = msgspec.UNSET
    """The environments that it prepares for `workers`. A spec has this in its stages too."""

    def list_fleets(self) -> list[ResolvedWorkers]:
        """Return the workers of each fleet in the order of the run."""
        return [fleet for fleet in (self.join_workers, self.lookup_workers, self.workers) if fleet]


def assign_workers(job: ResolvedJob, count: int, memory_mb: int) -> PlannedJob:
    """Return `job` with `count` workers of `memory_mb` each."""
    workers = extend_section(job.workers, ResolvedWorkers, count=count, memory_mb=memory_mb)
    return extend_section(job, PlannedJob, workers=workers)


def apply_tuned_settings(job: Job, tuned: TunedSettings) -> Job:
    """Return `job` with the values of `tuned`, which must be open in it."""
    training = replace(job.training, tuned=tuned, **tuned.get_training_values())
    data = replace(job.data, crosses=job.data.crosses or tuned.crosses)
    return replace(job, data=data, training=training)


def has_same_date(job: Job, other: Job) -> bool:
    """Return whether two jobs are for one date. A day equals its first hour."""
    return (job.date, job.hour or 0) == (other.date, other.hour or 0)


def list_patterns(patterns: str | tuple[str, ...]) -> tuple[str, ...]:
    """Return the value of `data.train` or `data.holdout` as a tuple."""
    return (patterns,) if isinstance(patterns, str) else patterns


def list_input_patterns(config: DataConfig) -> tuple[str, ...]:
    """Return the paths of a job's logs: `train`, `holdout` and the events."""
    values = [config.train, config.holdout, *(events.input for events in config.events.values())]
    return tuple(pattern for value in values for pattern in list_patterns(value))


def list_table_patterns(config: DataConfig) -> tuple[str, ...]:
    """Return the paths of the tables of `lookups`, which have no rows to train on."""
    return tuple(path for table in config.lookups.values() for path in list_patterns(table.input))


def describe_settings(job: Job) -> dict[str, Any]:
    """Return `job` as JSON values, without the feature spec and the keys that its type ignores."""
    job = replace(job, data=replace(job.data, features=None))
    settings = msgspec.json.decode(msgspec.json.encode(job), type=dict[str, Any])
    settings["data"].pop("features", None)
    settings["data"].pop("table_schemas", None)
    settings["data"].pop("path_templates", None)
    settings["data"].pop("undated_event_filters", None)
    settings["data"].pop("undelayed_labels", None)
    # As a job, these settings must give the same model.
    if tuned := job.training.tuned:
        settings["training"]["tune"] = False
    if not (tuned and tuned.has_different_heads):
        del settings["training"]["tuned"]
    if job.model.type in BUILT_IN_TYPES:  # The package of another type may not be installed here.
        for name in ("model", "training"):
            for key in list_unused_keys(getattr(job, name), job.model.type):
                del settings[name][key]
    settings["model"].pop("pinned", None)
    return settings


def _repeats_tuned_heads(job: Job, tuned: TunedSettings) -> bool:
    """Return whether `tuned` agrees with the other keys, as it does in `describe_settings`."""
    values = tuned.get_training_values()
    return (
        not job.training.tune
        and tuned.has_different_heads
        and len(tuned.heads) == len(job.data.label_names)
        and all(getattr(job.training, key) == value for key, value in values.items())
    )


def _check_nesting_depth(value: object, source: str, depth: int = 0) -> None:
    if isinstance(value, msgspec.Struct):
        value = msgspec.structs.asdict(value)
    if not isinstance(value, dict | list | tuple):
        return
    if depth == MAX_NESTING_DEPTH:
        raise _create_nesting_error(source)
    for item in value.values() if isinstance(value, dict) else value:
        _check_nesting_depth(item, source, depth + 1)


def _create_nesting_error(source: str) -> InvalidJobError:
    return InvalidJobError(
        f"{source}: tables and lists are nested more than {MAX_NESTING_DEPTH} levels deep"
    )


def convert_table(values: dict[str, Any], table_type: type[TableType], source: str) -> TableType:
    """Validate `values`. An error names `source` and the key."""
    try:
        return msgspec.convert(values, table_type)
    except msgspec.ValidationError as error:
        raise InvalidJobError(f"{source}: {describe_validation_error(error, table_type)}") from None


def load_table(path: Path, table_type: type[TableType]) -> TableType:
    """Read and validate a TOML file."""
    return convert_table(_read_toml(expand_local_path(path)), table_type, str(path))


def _read_toml(path: Path) -> dict[str, Any]:
    try:
        values = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except OSError as error:
        raise InvalidJobError(f"{path}: {error.strerror}") from None
    except ValueError as error:  # Also an integer with more digits than Python converts.
        raise InvalidJobError(f"{path}: not valid UTF-8 TOML: {error}") from None
    except RecursionError:
        raise _create_nesting_error(str(path)) from None
    _check_nesting_depth(values, str(path))
    return values


JobSource = Job | dict[str, Any] | Path | str


def load_job(
    source: JobSource, date: datetime.date | None = None, *, overrides: Overrides | None = None
) -> Job:
    """Return a validated job with absolute input paths and expanded date templates.

    `source` is a job file, a `dict` of its tables or a `Job`. `date`, a day or an instant,
    overrides `Job.date` and `Job.hour`.
    `overrides` replaces keys like `--set`, as in `{"training.round_count": 8}`.
    """
    job = load_job_template(source, overrides, date)
    if not (date or job.date) and job.registry is None and not uses_date(job.data):
        return job
    date = _choose_date(job, date)
    day, hour = split_date(date)
    if job.registry is not None and (day - get_utc_date(time.time())).days > 1:
        raise InvalidJobError(
            f"date {format_date(date)} is in the future: its model would block earlier dates"
        )
    return replace(job, date=day, hour=hour, data=expand_dates(job.data, date))


def _choose_date(job: Job, date: RunDate | None) -> RunDate:
    is_hourly = job.schedule is not None and job.schedule.is_hourly
    now = datetime.datetime.fromtimestamp(time.time(), datetime.UTC)
    default = join_date(now.date(), now.hour if is_hourly and job.hour is None else job.hour)
    day, hour = split_date(date or job.run_date or default)
    return join_date(day, (hour or 0) if is_hourly else hour)


def is_frame(value: object) -> bool:
    """Return whether `value` is a pandas or Polars data frame, or an Arrow table or reader."""
    return hasattr(value, "__arrow_c_stream__")


def _convert_to_builtin(value: Any) -> object:
    """Return a list for an array, the value of a NumPy number or Boolean, and otherwise text."""
    if is_frame(value):
        raise InvalidJobError(
            "only train, submit, plan and train_reference accept a data frame, as data.train or "
            "data.holdout of a dict"
        )
    if getattr(value, "ndim", 0):
        return list(value)
    kind = getattr(getattr(value, "dtype", None), "kind", None)
    if kind == "f":
        return float(str(value))  # A float32 keeps its shortest decimal, as in a file.
    return value.item() if kind in ("b", "i", "u") else str(value)


def _convert_to_tables(value: object, source: str) -> Any:
    _check_nesting_depth(value, source)
    return msgspec.to_builtins(value, enc_hook=_convert_to_builtin)


def _select_label_keys(config: DataConfig) -> DataConfig:
    """Return `config` without the event streams that `label` does not name."""
    names = config.label_names
    events = {name: config.events[name] for name in names if name in config.events}
    if config.events and not events:
        raise InvalidJobError(f"data.label names no table of data.events: {list(config.events)}")
    if events and (missing_keys := [k for k in ("row_id", "time") if not getattr(config, k)]):
        raise InvalidJobError(f"data.events needs data.{missing_keys[0]}")
    unused_names = config.events.keys() - events.keys()
    conditions = {k: v for k, v in config.conditional_labels.items() if k not in unused_names}
    if unknown := {*conditions, *conditions.values()} - {*names}:
        raise InvalidJobError(f"data.conditional_labels has {min(unknown)!r}: add it to data.label")
    label = names if len(names) > 1 else names[0]
    return replace(config, label=label, events=events, conditional_labels=conditions)


def load_job_template(
    source: JobSource, overrides: Overrides | None = None, date: datetime.date | None = None
) -> Job:
    """Return a validated job whose input paths are absolute.

    Paths in a job file are relative to the file, and all others to the working directory.
    Templates are validated for `date`, and are not expanded.
    """
    if isinstance(source, Path | str):
        path = expand_local_path(source)
        name = str(path)
        tables = _read_toml(path)
        directory = path.absolute().parent
    else:
        name = "job"
        tables = _convert_to_tables(source, name)
        directory = Path.cwd()
    if overrides:
        name += " with overrides"
        apply_overrides(tables, _convert_to_tables(dict(overrides), name))
        _check_nesting_depth(tables, name)
    if isinstance(tables, dict) and isinstance(values := tables.get("data"), dict):
        values |= {key: msgspec.to_builtins(values[key]) for key in INSTANT_KEYS if key in values}
    job = convert_table(tables, Job, name)
    job = replace(job, data=_select_label_keys(job.data))
    check_type_keys(job.model, job.training)
    if job.model.task != "binary" and (job.data.events or len(job.data.label_names) > 1):
        raise InvalidJobError('data.events and a list in data.label need model.task = "binary"')
    if len(job.data.label_names) > 1 and not load_model_type(job.model.type).has_heads:
        raise InvalidJobError(
            f"data.label lists {len(job.data.label_names)} labels, but model.type "
            f'{job.model.type!r} predicts only one; set model.type = "deepfm"'
        )
    if (job.model.parameter_count or 0) > MAX_PARAMETER_COUNT:
        raise InvalidJobError(
            f"model.parameter_count is {job.model.parameter_count}, but the largest supported "
            f"model has {MAX_PARAMETER_COUNT} parameters"
        )
    if job.model.pinned is not msgspec.UNSET:
        raise InvalidJobError("model.pinned is set at submission: remove it from the job")
    if job.training.tuned is not None and not _repeats_tuned_heads(job, job.training.tuned):
        raise InvalidJobError(
            "training.tuned is set by tuning, and is valid only with the labels and the tuned "
            "values of the result's settings that had it: remove it from the job. Each value of "
            "[training] then applies to every head"
        )
    for key in ("path_templates", "undated_event_filters"):
        if getattr(job.data, key) and not isinstance(source, Job):
            raise InvalidJobError(f"data.{key} is set by load_job: remove it from the job")
    for key in ("features", "is_holdout", "undelayed_labels", "table_schemas"):
        if getattr(job.data, key):
            raise InvalidJobError(f"data.{key} is set by inspection: remove it from the job")
    try:
        data = expand_value_dates(job.data, _choose_date(job, date))
        check_new_job(data)
        check_lookups(data)
        for step in list_steps(data, data.list_feature_columns(), has_filter=False):
            if has_date_template(job.data.derived[str(step.name)]):
                raise ValueError(f"{step.key}: a feature must not depend on {{date}}")
    except ValueError as error:
        raise InvalidJobError(str(error)) from None

    def resolve_patterns(patterns: str | tuple[str, ...]) -> tuple[str, ...]:
        if "" in list_patterns(patterns):
            raise InvalidJobError(
                "data.train, data.holdout, events and lookups must not contain an empty path"
            )
        for pattern in filter(OTHER_URL.match, list_patterns(patterns)):
            raise InvalidJobError(
                f"{pattern}: input must be a local path or an s3:// URL, or iceberg://CATALOG/TABLE"
            )
        return tuple(
            pattern
            if pattern.startswith(("s3://", "iceberg://"))
            else str(directory / expand_local_path(pattern))
            for pattern in list_patterns(patterns)
        )

    train = resolve_patterns(job.data.train)
    holdout = resolve_patterns(job.data.holdout)
    if not train:
        raise InvalidJobError("data.train must name at least one path")
    events = {
        label: replace(table, input=resolve_patterns(table.input))
        for label, table in job.data.events.items()
    }
    if labels := [label for label, table in events.items() if not table.input]:
        raise InvalidJobError(f"data.events.{labels[0]}.input must name at least one path")
    lookups = {
        key: replace(table, input=resolve_patterns(table.input))
        for key, table in job.data.lookups.items()
    }
    if keys := [key for key, table in lookups.items() if not table.input]:
        raise InvalidJobError(f"data.lookups.{keys[0]}.input must name at least one path")
    model = load_model_type(job.model.type).prepare_model_table(job.model, directory)
    data = replace(job.data, train=train, holdout=holdout, events=events, lookups=lookups)
    return replace(job, model=model, data=data)
