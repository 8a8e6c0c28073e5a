"""Reads only the keys and the times of the join's inputs. Imports no kernel."""

import dataclasses
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from scatterfit.core.input_files import FileRange, FileSource, InputFile
from scatterfit.core.rows import RowBatch
from scatterfit.data.features.columns import get_columns
from scatterfit.data.formats.interface import RowRequest
from scatterfit.data.reader import RangeReader
from scatterfit.preparation.join.spec import KeyInput, LabelJoin


class KeyOrigin(NamedTuple):
    """The first observation of a batch of keys."""

    stream_index: int
    file_index: int
    file: InputFile


def create_key_reader(
    stream: KeyInput, source: FileSource, reads_heads: bool = False
) -> RangeReader:
    columns = get_columns(stream.config)._replace(
        has_times=True,
        has_time_ranks=True,
        requires_times=stream.requires_times,
        has_row_keys=True,
        has_positions=True,
    )
    request = RowRequest(stream.config, columns, reads_heads=reads_heads)
    return RangeReader(stream.files, request, source, stream.layout)


def iterate_keys(
    stream: KeyInput, ranges: Sequence[FileRange], source: FileSource, stream_index: int = 0
) -> Iterator[RowBatch]:
    """Start the downloads, and return batches with `row_keys`, `times` and `positions`."""
    readers = create_key_reader(stream, source).iterate_files(ranges)
    origins = (KeyOrigin(stream_index, index, stream.files[index]) for index, _, _ in ranges)
    return (
        dataclasses.replace(batch, observations=(origin, *batch.observations))
        for origin, batches in zip(origins, readers, strict=True)
        for batch in batches
    )


def iterate_source_keys(
    join: LabelJoin, source_index: int, source_count: int, source: FileSource
) -> Iterator[RowBatch]:
    """Yield a source's share of every stream."""
    streams = [
        iterate_keys(stream, stream.list_ranges(source_index, source_count), source, index)
        for index, stream in enumerate(join.list_inputs())
    ]
    for batches in streams:
        yield from batches
