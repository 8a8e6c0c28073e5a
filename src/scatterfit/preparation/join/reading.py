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

READ_AHEAD_SIZE = 48 << 20
"""For rows in Parquet files, which take about as long to decode as to download. With less than two
files or spans ahead, the link and the CPU would often wait for each other."""


class KeyOrigin(NamedTuple):
    """The first observation of a batch of keys."""

    stream_index: int
    file_index: int
    file: InputFile


def create_key_reader(
    stream: KeyInput, source: FileSource, reads_heads: bool = False, read_ahead_size: int = 0
) -> RangeReader:
    columns = get_columns(stream.config)._replace(
        has_times=True,
        has_time_ranks=True,
        requires_times=stream.requires_times,
        has_row_keys=True,
        has_positions=True,
    )
    request = RowRequest(
        stream.config, columns, reads_heads=reads_heads, read_ahead_size=read_ahead_size
    )
    return RangeReader(stream.files, request, source, stream.layout)


def iterate_keys(
    stream: KeyInput,
    ranges: Sequence[FileRange],
    source: FileSource,
    stream_index: int = 0,
    read_ahead_size: int = 0,
) -> Iterator[RowBatch]:
    """Start the downloads, and return batches with `row_keys`, `times` and `positions`."""
    reader = create_key_reader(stream, source, read_ahead_size=read_ahead_size)
    readers = reader.iterate_files(ranges)
    origins = (KeyOrigin(stream_index, index, stream.files[index]) for index, _, _ in ranges)
    return (
        dataclasses.replace(batch, observations=(origin, *batch.observations))
        for origin, batches in zip(origins, readers, strict=True)
        for batch in batches
    )


def iterate_source_keys(
    join: LabelJoin, source_index: int, source_count: int, source: FileSource
) -> Iterator[RowBatch]:
    """Yield a source's share of every stream.

    The events need the most CPU per byte, so they are parsed while the first rows are downloaded.
    """
    streams = [
        iterate_keys(stream, stream.list_ranges(source_index, source_count), source, index)
        for index, stream in enumerate(join.events.values(), 1)
    ]
    ranges = join.rows.list_ranges(source_index, source_count)
    read_ahead_size = READ_AHEAD_SIZE if join.rows.layout.format == "parquet" else 0
    streams.append(iterate_keys(join.rows, ranges, source, read_ahead_size=read_ahead_size))
    for batches in streams:
        yield from batches
