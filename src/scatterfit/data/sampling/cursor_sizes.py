"""Measures the footers, pages and zstd windows of the files that no sample has opened."""

from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from heapq import nlargest
from pathlib import PurePosixPath

from msgspec.structs import replace

from scatterfit.core.input_files import InputFile
from scatterfit.data.formats.interface import MAX_OPEN_FOOTER_SIZE, Layout, RowRequest
from scatterfit.data.formats.text.cursor import MAX_EXPANSION_ERROR
from scatterfit.data.sources.compression import MAX_FRAME_HEADER_SIZE, get_large_window_size
from scatterfit.data.sources.content import PlainContent
from scatterfit.data.sources.reading import CONCURRENCY, FileReader, map_ahead
from scatterfit.errors import InvalidInputError

MAX_MEASURED_FILE_COUNT = 10_000
MAX_TOTAL_FOOTER_SIZE = 1 << 30
"""With `MAX_MEASURED_FILE_COUNT`, this keeps a submission well within a function's lifetime."""
MIN_ASSUMED_EXPANSION = 4
"""That of a zstd file among sampled files that are not compressed."""


def add_unsampled_sizes(
    layout: Layout,
    files: Sequence[InputFile],
    described: Mapping[int, Layout],
    request: RowRequest,
    open_reader: Callable[[InputFile], FileReader],
) -> Layout:
    """Return `layout`, which covers the `described` indices of `files`, for the others too.

    A file with the suffix of sampled plain text or gzip is assumed to be such a file.
    """
    suffixes = [PurePosixPath(file.path).suffix for file in files]
    parquet_suffixes = {".parquet", *(suffixes[i] for i in described if described[i].footer_size)}
    compressed_suffixes = {suffixes[i] for i in described if described[i].expansion != 1} - {".gz"}
    skipped_suffixes = {suffixes[i] for i in described} - parquet_suffixes - compressed_suffixes
    sizes = {
        index: file.size
        for index, file in enumerate(files)
        if file.size and index not in described and suffixes[index] not in skipped_suffixes
    }
    indices = nlargest(MAX_MEASURED_FILE_COUNT, sizes, sizes.__getitem__)
    if not indices:
        return layout
    max_footer_size = min(MAX_OPEN_FOOTER_SIZE / CONCURRENCY, MAX_TOTAL_FOOTER_SIZE / len(indices))
    expansions = [other.expansion for other in described.values()]
    max_expansion = MAX_EXPANSION_ERROR * max(MIN_ASSUMED_EXPANSION, *expansions)

    def measure_file(index: int) -> Layout:
        reader = open_reader(files[index])
        with suppress(InvalidInputError):  # The task that reads the file reports it.
            if suffixes[index] in parquet_suffixes:
                return _measure_parquet(reader, request, max_footer_size)
            window_size = get_large_window_size(reader.read_range(0, MAX_FRAME_HEADER_SIZE))
            return Layout(window_size=min(window_size, round(max_expansion * sizes[index])))
        return Layout()

    measured = map_ahead(measure_file, indices)
    larger = [other for other in measured if other.decoded_size > layout.decoded_size]
    excess_sizes = [other.decoded_size - layout.decoded_size for other in larger]
    return replace(
        layout.copy_memory_sizes([layout, *larger]),
        max_excess_size=max(excess_sizes, default=0),
        total_excess_size=sum(excess_sizes),
    )


def _measure_parquet(reader: FileReader, request: RowRequest, max_footer_size: float) -> Layout:
    """A footer above `max_footer_size` is not decoded, so its file's pages are not measured."""
    from scatterfit.data.formats.parquet.cursor import open_cursor
    from scatterfit.data.formats.parquet.footer import read_trailer

    reader, footer_size, magic = read_trailer(reader)
    if magic != b"PAR1" or footer_size >= reader.file.size:
        return Layout()
    if footer_size > max_footer_size:
        return Layout(footer_size=footer_size)
    return open_cursor(PlainContent(reader), request, 0, 0).describe_layout()
