"""Evaluates an export on labelled rows, which are read like the holdout of its job."""

import datetime
import tempfile
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import partial
from itertools import chain, groupby, starmap
from typing import Any, NamedTuple

import pyarrow.parquet as pq
from msgspec.structs import replace

from scatterfit.config.data import MAX_SEGMENT_COLUMN_COUNT, DataConfig, Quoting
from scatterfit.config.job import Job, list_input_patterns
from scatterfit.config.times import format_time, parse_instant
from scatterfit.core.input_files import FileRange, FileSource, InputFile
from scatterfit.core.lookups import LookupRows
from scatterfit.core.rows import InputRecorder, RowBatch, RowOptions
from scatterfit.data.batches import create_empty_batch
from scatterfit.data.dataset import create_empty_input_error, describe_files
from scatterfit.data.features.columns import get_columns, get_features
from scatterfit.data.features.profile_checks import ShiftDetector
from scatterfit.data.features.trained_rows import note_trained_rows
from scatterfit.data.formats.frames.conversion import TABLE_NAME, list_frame_names, write_frame
from scatterfit.data.formats.interface import RowRequest
from scatterfit.data.formats.tables import check_frame_batches
from scatterfit.data.lookups.binding import bind_lookups
from scatterfit.data.malformed_rows import check_skipped_row_count
from scatterfit.data.order.times import get_time_kind
from scatterfit.data.reader import RangeReader, list_whole_ranges
from scatterfit.data.schema import get_serving_values, list_lookup_columns, list_time_sources
from scatterfit.data.times.percentile import TimeSample, find_percentile
from scatterfit.data.times.values import has_column, has_time_column
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.models.interface.family import get_row_options
from scatterfit.models.serving.exact_metrics import (
    EvaluationResult,
    PredictedRows,
    evaluate_heads,
    evaluate_segments,
    predict_labelled_rows,
)
from scatterfit.models.serving.export import TrainedModel
from scatterfit.models.serving.lookup_tables import LoadedTableSource, LookupInputs, load_tables
from scatterfit.models.serving.serving_input import (
    PathLike,
    PredictionInput,
    apply_quoting,
    convert_short_forms,
    is_table,
    open_local_files,
    prepare_config,
    resolve_patterns,
)
from scatterfit.platforms.selection import PlatformSource
from scatterfit.preparation.join.creation import create_join
from scatterfit.preparation.join.local import run_join
from scatterfit.service.serving.added_types import add_expression_types
from scatterfit.service.serving.loading import load_model, open_files
from scatterfit.service.serving.store_access import StoreAccess, open_store_access
from scatterfit.service.submission.inputs import select_inputs
from scatterfit.service.submission.selection import Selection


class EvaluationOptions(NamedTuple):
    """How the rows are read. `evaluate` describes the first seven."""

    segments: Sequence[str] | None = None
    events: Mapping[str, PathLike | Sequence[PathLike]] | None = None
    label_cutoff: str | datetime.date | None = None
    apply_filter: bool = True
    quoting: Quoting | None = None
    platform: PlatformSource = None
    lookups: LookupInputs | None = None
    group: str | None = None
    """A column that is hashed as a further segment column, after the others."""
    has_positions: bool = False
    """Whether the rows have `positions`, which identify them within the whole input."""
    keeps_batches: bool = False
    """Whether the result has the features of all rows."""
    record_inputs: InputRecorder | None = None


class EvaluatedInput(NamedTuple):
    result: EvaluationResult
    """Without `segment_metrics`."""
    predicted: PredictedRows
    segment_names: tuple[str, ...]
    """The columns of `RowBatch.segment_hashes`."""
    batches: list[RowBatch]
    """The rows of `predicted` with their features. Empty without `keeps_batches`."""


def evaluate(
    model: TrainedModel | PathLike,
    source: PredictionInput,
    *,
    segments: Sequence[str] | None = None,
    events: Mapping[str, PathLike | Sequence[PathLike]] | None = None,
    lookups: LookupInputs | None = None,
    label_cutoff: str | datetime.date | None = None,
    apply_filter: bool = True,
    quoting: Quoting | None = None,
    trust_code: bool = False,
    platform: PlatformSource = None,
) -> EvaluationResult:
    """Return the metrics of an export on files, URLs or a data frame, computed in this process.

    The job's labels, weight, filter and label delay apply, and `segments` replaces `data.segments`.
    Each label is a column of `source`, unless `events` has its event stream, which is then joined
    as in training. `label_cutoff` is the instant up to which labels are known. Without
    `apply_filter`, neither `data.filter` nor a condition on events that has `{date}` applies.
    `lookups` has the tables for rows that lack their columns, as in `load_model`.
    """
    if not isinstance(model, TrainedModel):
        model = load_model(model, trust_code=trust_code, platform=platform)
    options = EvaluationOptions(
        segments, events, label_cutoff, apply_filter, quoting, platform, lookups
    )
    result, predicted, names, _ = evaluate_input(model, source, options)
    task = model.description.model.task
    return replace(result, segment_metrics=evaluate_segments(predicted, names, task))


def evaluate_input(
    model: TrainedModel, source: PredictionInput, options: EvaluationOptions
) -> EvaluatedInput:
    config = _select_labels(model.description.data, options.events or {}, options.label_cutoff)
    config = _select_segments(apply_quoting(config, options.quoting), options)
    config = config if options.apply_filter else _remove_filters(config)
    open_tables = partial(open_files, options.platform)
    loaded_tables = load_tables(config, options.lookups or {}, open_tables, has_label=True)
    tables = {**model.lookup_tables, **loaded_tables}
    _check_loaded_columns(config, tables)
    with tempfile.TemporaryDirectory(prefix="scatterfit-table-") as directory:
        if is_table(source := convert_short_forms(source, config, tables, has_label=True)):
            path = f"{directory}/table"
            _write_table(source, path, config, get_row_options(model.description.model), tables)
            source = path
        config = replace(config, train=tuple(resolve_patterns(source)))
        with open_store_access(options.platform, list_input_patterns(config)) as access:
            return _evaluate_files(model, config, access, tables, options)


def _check_loaded_columns(config: DataConfig, tables: Mapping[str, Any]) -> None:
    """A model's own table has only the columns of its features."""
    for name, column_names in list_lookup_columns(config, has_label=True).items():
        if name in tables and (absent_names := {*column_names} - {*tables[name].column_names}):
            raise InvalidInputError(
                f"the evaluation reads {name}.{min(absent_names)}, which load_model did not load "
                "because no feature reads it; pass `lookups` to this function"
            )


def _write_table(
    table: object,
    path: str,
    config: DataConfig,
    options: RowOptions,
    lookup_tables: Mapping[str, LookupRows],
) -> None:
    """Write `table` to the Parquet file `path`, and apply the checks of `predict` to it."""
    if config.lookups:
        table, names = list_frame_names(table)
        columns = get_columns(config)._replace(lookup_tables=lookup_tables)
        config = bind_lookups(config, names, columns, TABLE_NAME, is_prediction=False)
    optional_names = (*config.optional_columns, *list_time_sources(config))
    config = replace(config, optional_columns=optional_names)
    write_frame(table, path, TABLE_NAME, config)
    with open_local_files([path]) as (files, _, source):
        config = add_expression_types(config, config.segments, files, source, config.filter)
    with pq.ParquetFile(path) as file:
        columns = get_columns(config, options)._replace(lookup_tables=lookup_tables)
        for _ in check_frame_batches(file.iter_batches(), table, config, columns, has_label=True):
            pass


def _select_labels(
    config: DataConfig,
    events: Mapping[str, PathLike | Sequence[PathLike]],
    label_cutoff: str | datetime.date | None,
) -> DataConfig:
    """Return the table of an export without what applies only to the rows of its training."""
    if unknown_names := events.keys() - config.events.keys():
        raise InvalidJobError(
            f"events has {min(unknown_names)!r}, but the model's data.events has "
            f"{list(config.events)}"
        )
    try:
        cutoff = format_time(parse_instant(str(label_cutoff))) if label_cutoff else None
    except ValueError as error:
        raise InvalidJobError(f"label_cutoff is {label_cutoff!r}: {error}") from None
    has_versions = any(lookup.time for lookup in config.lookups.values())
    needs_time = events or config.label_delay_seconds or cutoff or has_versions
    return replace(
        prepare_config(config),
        time=config.time if needs_time else None,
        train_range=None,
        holdout_range=None,
        row_id=config.row_id if events else None,
        events={
            name: replace(table, input=tuple(resolve_patterns(events[name])))
            for name, table in config.events.items()
            if name in events
        },
        undelayed_labels=tuple(config.events),
        label_cutoff=cutoff,
        max_skipped_row_count=config.max_skipped_row_count,
        shuffle=False,
    )


def _remove_filters(config: DataConfig) -> DataConfig:
    """The conditions on events define their label, except for those that depend on `{date}`."""
    for name, table in config.events.items():
        if config.undated_event_filters.get(name) == "":
            raise InvalidJobError(
                f"--no-filter cannot separate {{date}} from the other conditions of data.events."
                f"{name}.filter, {table.filter!r}; pass the label as a column, or join them by AND"
            )
    events = {
        name: replace(table, filter=config.undated_event_filters.get(name, table.filter))
        for name, table in config.events.items()
    }
    return replace(config, filter=None, events=events, undated_event_filters={})


def _select_segments(config: DataConfig, options: EvaluationOptions) -> DataConfig:
    features = replace(get_features(config), has_spelled_segments=True)
    segments = config.segments if options.segments is None else options.segments
    names = (segments,) if isinstance(segments, str) else tuple(dict.fromkeys(segments))
    if len(names) > MAX_SEGMENT_COLUMN_COUNT:
        raise InvalidJobError(
            f"segments has {len(names)} columns, more than the limit of {MAX_SEGMENT_COLUMN_COUNT}"
        )
    if options.group is not None and options.group not in names:
        names += (options.group,)
    kept_names = {*config.list_feature_columns(), *names}
    spellings = {name: value for name, value in config.spellings.items() if name in kept_names}
    return replace(config, segments=names, spellings=spellings, features=features)


def _evaluate_files(
    model: TrainedModel,
    config: DataConfig,
    access: StoreAccess,
    lookup_tables: Mapping[str, LookupRows],
    evaluation: EvaluationOptions,
) -> EvaluatedInput:
    if config.time and not config.events:  # Like a holdout, rows without a time are all used.
        files, table_schemas, _ = access.list_files(config.train)
        listed = replace(config, table_schemas=table_schemas)
        if not has_time_column(files, listed, access.source):
            if config.label_cutoff:
                raise InvalidInputError(
                    f"{describe_files(files)}: label_cutoff needs each row's time, but no row has "
                    f"data.time {config.time!r}"
                )
            config = replace(config, time=None, label_delay_seconds=None)
    selection = access.bridge.run(select_inputs(Job(data=config), access.client))
    config = replace(config, table_schemas=selection.table_schemas)
    config = add_expression_types(
        config, config.segments, selection.train, access.source, config.filter
    )
    options = get_row_options(model.description.model)
    source: FileSource = access.source
    if lookup_tables:
        source = LoadedTableSource(source, lookup_tables)
    delayed_names = {*config.label_columns} - {*config.undelayed_labels}
    has_delay = config.label_delay_seconds and delayed_names
    if config.label_cutoff and not config.events:
        if config.label_delay_seconds is None or not delayed_names:
            raise InvalidJobError(
                f"label_cutoff is {config.label_cutoff}, but no label has a window: that needs "
                "events, or a label column with the model's data.label_delay_seconds"
            )
        _check_instants(selection.train, config)
    elif has_delay and config.time and not config.events:
        _check_instants(selection.train, config)
    if has_delay and not config.label_cutoff and get_time_kind(selection.train) == "instant":
        cutoff = find_percentile([TimeSample(selection.train, config, options, source)])
        if declared_cutoff := model.description.data.label_cutoff:
            cutoff = max(cutoff, parse_instant(declared_cutoff))
        labelled = replace(config, label_cutoff=format_time(cutoff))
    else:
        labelled = config
    source, duplicate_count = _join_events(config, selection, source)
    batches = _iterate_batches(labelled, options, selection.train, source, evaluation)
    kept_batches = list(batches) if evaluation.keeps_batches else []
    predicted = predict_labelled_rows(model, kept_batches or batches, config.segments)
    result = evaluate_heads(model, predicted)
    result = replace(result, filtered_row_count=result.filtered_row_count + duplicate_count)
    check_skipped_row_count(result.skipped_row_count, config)
    if result.immature_row_count and not result.row_count:
        raise InvalidInputError(
            f"{describe_files(selection.train)}: the labels of all {result.immature_row_count} "
            "rows may still change; set --label-cutoff to the time up to which they are known"
        )
    if not any(label.row_count for label in result.labels.values()):
        raise create_empty_input_error(selection.train, config)
    return EvaluatedInput(result, predicted, config.segments, kept_batches)


def _check_instants(files: Sequence[InputFile], config: DataConfig) -> None:
    """Raise `InvalidInputError` for a file in which no label's window can be computed."""
    for file in files:
        if file.size and file.time_kind != "instant":
            cause = "the path has no full date, and the model has no data.time"
            if config.time is not None:
                cause = f"data.time {config.time!r} is a plain number; convert it to a timestamp"
            raise InvalidInputError(
                f"{file.name}: data.label_delay_seconds needs each row's date or timestamp, but "
                f"{cause}"
            )


def _join_events(
    config: DataConfig, selection: Selection, source: FileSource
) -> tuple[FileSource, int]:
    """Return the source of the labelled rows, and the number of duplicates that it drops."""
    if not config.events:
        return source, 0
    join = create_join(config, selection.listed_rows, selection.events, source)
    try:
        joined = run_join(join, config, selection.train, source)
    except InvalidInputError as error:
        for name in config.undated_event_filters:
            if f"data.events.{name}" in str(error):
                raise InvalidInputError(
                    f"{error}. data.events.{name}.filter has the {{date}} of training: "
                    f"{config.events[name].filter!r}; --no-filter omits the conditions with it"
                ) from None
        raise
    return joined, joined.counts.duplicate_row_count


def _iterate_batches(
    config: DataConfig,
    options: RowOptions,
    files: Sequence[InputFile],
    source: FileSource,
    evaluation: EvaluationOptions,
) -> Iterator[RowBatch]:
    has_positions = evaluation.has_positions

    def read_files(values: dict[str, str], group: Iterable[FileRange]) -> Iterator[RowBatch]:
        served = replace(config, features=replace(get_features(config), default_values=values))
        columns = get_columns(served, options)
        columns = columns._replace(
            has_segment_names=True,
            has_positions=has_positions,
            record_inputs=evaluation.record_inputs,
        )
        # As for negative sampling, the positions follow the join and differ between files.
        request = RowRequest(served, columns, is_sampled=has_positions)
        ranges = [part for part in group if part.size]
        return chain.from_iterable(RangeReader(files, request, source).iterate_ranges(ranges, {}))

    yield create_empty_batch(get_columns(config, options))
    select_values = partial(_select_serving_values, config, source)
    groups = groupby(list_whole_ranges(files), lambda part: select_values(files[part.file_index]))
    batches = chain.from_iterable(starmap(read_files, groups))
    features = get_features(config)
    yield from ShiftDetector(features).observe_batches(note_trained_rows(batches, features))


def _select_serving_values(
    config: DataConfig, source: FileSource, file: InputFile
) -> dict[str, str]:
    """Return those of the columns that `file` lacks. In any other, an omitted key is missing."""
    values = get_serving_values(config).items()
    return {
        name: value
        for name, value in values
        if not (file.size and has_column(file, name, replace(config, derived={}), source))
    }
