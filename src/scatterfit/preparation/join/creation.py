"""Describes the inputs of the join at submission, from a small sample of each."""

from collections.abc import Iterable, Mapping, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from scatterfit.config.data import CRITEO_FIELD_COUNTS, DataConfig
from scatterfit.config.features import FeatureSpec
from scatterfit.core.input_files import FileRange, FileSource, InputFile
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import concatenate_batches
from scatterfit.data.dataset import scale_file_sizes
from scatterfit.data.expressions.typed_calls import call_with_types
from scatterfit.data.features.columns import get_features
from scatterfit.data.formats.interface import Layout
from scatterfit.data.sampling.features import sample_types
from scatterfit.data.sampling.file_scales import estimate_file_scales
from scatterfit.data.schema import (
    accepts_any_format,
    copy_format_rules,
    list_job_steps,
    name_criteo_columns,
)
from scatterfit.data.sources.reading import map_ahead
from scatterfit.errors import InvalidInputError
from scatterfit.preparation.join.reading import create_key_reader
from scatterfit.preparation.join.record_kernels import Records, encode_frames
from scatterfit.preparation.join.record_writer import FRAME_RECORD_COUNT
from scatterfit.preparation.join.renamed_columns import (
    check_first_events,
    check_optional_inputs,
    list_incomplete_files,
    list_optional_inputs,
)
from scatterfit.preparation.join.source import convert_times
from scatterfit.preparation.join.spec import UNREAD_EVENTS, UNREAD_LABEL, KeyInput, LabelJoin

SAMPLE_COUNT = 8
SAMPLE_ROW_COUNT = 50_000


class _Sample(NamedTuple):
    layout: Layout
    row_density: float
    record_density: float
    excluded_density: float
    """The kept rows, the bytes of their records and the other rows, each per stored byte."""


def create_join(
    config: DataConfig,
    row_files: Sequence[InputFile],
    event_files: Mapping[str, Sequence[InputFile]],
    source: FileSource,
) -> LabelJoin:
    """Return the join of the rows that `config` selects from `row_files`, in listing order.

    Raises `InvalidInputError` if a sampled file lacks a key or a time.
    """
    for file in row_files if config.events else ():
        if file.size and file.time_kind != "instant":
            raise InvalidInputError(
                f"{file.name}: data.events needs dates or timestamps, but data.time "
                f"{config.time!r} has none; for epoch numbers, name a derived column such as "
                "to_timestamp(seconds) or epoch_ms(milliseconds)"
            )

    def create_stream(name: str | None) -> KeyInput:
        if name is None:
            row_config = _isolate_keys(name_criteo_columns(config))
            return _create_input(row_config, row_files, bool(config.events), source)
        files = [replace(file, time_kind="instant", time_range=None) for file in event_files[name]]
        stream_config = _isolate_keys(_create_events_config(config, name))
        try:
            return _create_events_input(stream_config, config, files, source)
        except InvalidInputError as error:
            raise InvalidInputError(f"data.events.{name}: {error}") from None

    rows, *events = map_ahead(create_stream, [None, *config.events], 3)
    return LabelJoin(rows, dict(zip(config.events, events, strict=True)))


def _create_events_config(config: DataConfig, name: str) -> DataConfig:
    """In `evaluate`, the events may have another format than in training, as the rows may."""
    stream = config.create_stream_config(name)
    if not accepts_any_format(config, is_prediction=False):
        return stream
    delimiter = stream.delimiter or ("\t" if stream.format in ("criteo", "tsv") else None)
    delimiters = (delimiter,) if delimiter else ()
    features = FeatureSpec(fields=(), accepts_any_format=True, delimiters=delimiters)
    return replace(stream, features=features)


def _create_events_input(
    stream_config: DataConfig, config: DataConfig, files: Sequence[InputFile], source: FileSource
) -> KeyInput:
    """The inputs of a derived key or time become optional only if a file lacks one."""
    names = list_optional_inputs(stream_config, config)
    indices = list_incomplete_files(stream_config, files, source) if names else []
    if indices:
        optional_names = tuple(dict.fromkeys([*stream_config.optional_columns, *names]))
        stream_config = replace(stream_config, optional_columns=optional_names)

    def check_file(index: int) -> None:
        batches = _read_head(stream, source, index)[2]
        check_first_events(stream_config, files[index], batches)
        if not any(batch.row_count for batch in batches) and stream_config.filter:
            check_optional_inputs(stream_config, files[index], source)

    stream = _create_input(stream_config, files, True, source)
    list(map_ahead(check_file, indices, 4))
    return stream


def _isolate_keys(config: DataConfig) -> DataConfig:
    """Return a table that selects the same rows in stored order, and decodes no feature.

    Its only labels are the columns that are a condition of events.
    """
    conditions = {config.conditional_labels.get(name) for name in config.events}
    labels = tuple(name for name in config.label_columns if name in conditions)
    features = copy_format_rules(FeatureSpec(fields=()), config)
    if resolved := config.features:
        features = replace(
            features,
            version=resolved.version,
            column_types=resolved.column_types,
            expression_types=resolved.expression_types,
            object_paths=resolved.object_paths,
        )
    return replace(
        config,
        label=labels or UNREAD_LABEL,
        events={} if labels else UNREAD_EVENTS,
        conditional_labels={},
        label_delay_seconds=None,
        serving_values={},
        weight=None,
        numeric=(),
        categorical=(str(config.row_id),),
        vectors=(),
        numeric_field_count=CRITEO_FIELD_COUNTS[0],
        categorical_field_count=CRITEO_FIELD_COUNTS[1],
        crosses=(),
        segments=(),
        spellings={},
        holdout_fraction=None,
        shuffle=False,
        features=features,
    )


def _create_input(
    config: DataConfig, files: Sequence[InputFile], requires_times: bool, source: FileSource
) -> KeyInput:
    if list_job_steps(config, has_label=True) and not get_features(config).expression_types:
        config = sample_types(files, config, source)

    def estimate_sizes(typed: DataConfig) -> KeyInput:
        stream = KeyInput(files=tuple(files), config=typed, requires_times=requires_times)
        if not stream.size:
            return stream
        scales = estimate_file_scales(files, partial(_describe_files, stream, source))
        ends = np.cumsum(scale_file_sizes(files, scales))
        drawn = ends.searchsorted((np.arange(SAMPLE_COUNT) + 0.5) * ends[-1] / SAMPLE_COUNT)
        indices, draw_counts = np.unique(drawn, return_counts=True)
        samples = list(map_ahead(partial(_sample_file, stream, source), indices.tolist(), 4))
        sizes = draw_counts * ends[-1] / SAMPLE_COUNT / (np.take(scales, indices) if scales else 1)
        row_count, exchange_size, excluded_count = sizes @ [sample[1:] for sample in samples]
        typical = samples[int(sizes.argmax()) if scales else len(samples) // 2]
        return replace(
            stream,
            layout=replace(typical.layout, unit_offsets=()),
            row_count=round(float(row_count)),
            exchange_size=round(float(exchange_size)),
            excluded_row_count=round(float(excluded_count)),
            file_scales=scales,
        )

    return call_with_types(estimate_sizes, config)


def _describe_files(
    stream: KeyInput, source: FileSource, file_indices: Iterable[int]
) -> dict[int, Layout]:
    reader = create_key_reader(stream, source)
    return {i: reader.open_cursor(FileRange(i, 0, 0)).describe_layout() for i in set(file_indices)}


def _read_head(
    stream: KeyInput, source: FileSource, file_index: int
) -> tuple[Layout, int, list[RowBatch]]:
    """Return a file's layout, and the stored size and the batches of its first rows."""
    cursor = create_key_reader(stream, source).open_cursor(FileRange(file_index, 0, 0))
    layout = cursor.describe_layout()
    size = min(stream.files[file_index].size, 1 + round(SAMPLE_ROW_COUNT * layout.row_size))
    return layout, size, list(cursor.read_rows(0, size))


def _sample_file(stream: KeyInput, source: FileSource, file_index: int) -> _Sample:
    file = stream.files[file_index]
    layout, size, batches = _read_head(stream, source, file_index)
    excluded_density = sum(batch.excluded_row_count for batch in batches) / size
    if not any(batch.row_count for batch in batches):
        return _Sample(layout, 0, 0, excluded_density)
    rows = concatenate_batches(batches)
    assert rows.positions is not None
    assert rows.row_keys is not None
    # A frequent key counts in full, because the keys of other files may be distinct.
    high_keys, low_keys = np.ascontiguousarray(rows.row_keys.view(np.int64).T)
    records = Records(high_keys, low_keys, convert_times(rows, file), rows.positions << 1)
    owner_count = 1 + rows.row_count // FRAME_RECORD_COUNT
    owners = np.random.default_rng(0).integers(owner_count, size=rows.row_count, dtype=np.uint32)
    record_size = int(encode_frames(records, owners, np.zeros(owner_count, np.int64))[1][-1])
    return _Sample(layout, rows.row_count / size, record_size / size, excluded_density)
