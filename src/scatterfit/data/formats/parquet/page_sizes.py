"""Finds the pages that are decompressed as a whole, whose size the footer does not tell."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from scatterfit.core.memory import MIN_CHECKED_SIZE, check_free_memory, has_free_memory
from scatterfit.data.formats.parquet.pages import get_byte_range
from scatterfit.data.formats.parquet.parquet_kernels import (
    DICTIONARY_PAGE,
    FIELD_COUNT,
    parse_header,
)
from scatterfit.data.formats.parquet.streams import view_page_bytes
from scatterfit.data.sources.reading import FileReader

MAX_WHOLE_PAGE_SIZE = 512 << 20
HEADER_READ_SIZE = 16 << 20
"""The stored bytes of one request for the page headers of a chunk."""
FIRST_HEADER_READ_SIZE = 64 << 10

Chunks = Sequence[pq.ColumnChunkMetaData]
"""One column of consecutive row groups."""


def measure_whole_pages(
    reader: FileReader,
    chunk: pq.ColumnChunkMetaData,
    splits_data_pages: bool,
    read_size: int,
    ignored_size: int,
) -> int:
    """Return the uncompressed size of the largest one whose header is in `read_size` bytes.

    Further reads of that size follow while the remaining pages exceed `ignored_size`.
    """
    if splits_data_pages and "DICTIONARY" not in "".join(chunk.encodings):
        return 0
    unread = get_byte_range(chunk)
    remaining_size = chunk.total_uncompressed_size
    fields = np.empty((2, FIELD_COUNT), np.int64)
    max_size = 0
    while True:
        start = unread.start
        data = view_page_bytes(reader.read_range(start, unread[:read_size].stop))
        while (header_size := parse_header(data[unread.start - start :], fields)) > 0:
            page_type, size, stored_size = fields[0, 1:4].tolist()
            if page_type == DICTIONARY_PAGE or not splits_data_pages:
                max_size = max(max_size, min(size, chunk.total_uncompressed_size))
            unread = unread[header_size + max(0, stored_size) :]
            remaining_size -= size
        if splits_data_pages or unread.start == start or remaining_size <= ignored_size:
            return max_size


def check_page_sizes(reader: FileReader, columns: Sequence[tuple[Chunks, bool]]) -> None:
    """Check the whole pages of columns that are decoded together, each with `splits_data_pages`.

    Raises `pa.ArrowCapacityError` for a page above `MAX_WHOLE_PAGE_SIZE`, and `MemoryLimitError`
    if the largest pages do not fit. Headers are read only if the footer leaves that open.
    """
    bounds = [max(chunk.total_uncompressed_size for chunk in chunks) for chunks, _ in columns]
    is_fitting = has_free_memory(_compute_peak_size(bounds))
    ignored_size = MAX_WHOLE_PAGE_SIZE if is_fitting else MIN_CHECKED_SIZE
    sizes = {
        chunks[0].path_in_schema: max(
            measure_whole_pages(reader, chunk, splits, _get_read_size(splits), ignored_size)
            for chunk in chunks
        )
        for (chunks, splits), bound in zip(columns, bounds, strict=True)
        if bound > ignored_size
    }
    if not sizes:
        return
    name = max(sizes, key=sizes.__getitem__)
    if sizes[name] > MAX_WHOLE_PAGE_SIZE:
        raise pa.ArrowCapacityError(
            f"column {name!r} has a page of {sizes[name]} bytes, more than the limit of "
            f"{MAX_WHOLE_PAGE_SIZE}; write shorter values or smaller row groups"
        )
    subject = f"{reader.file.name}: a page of column {name!r}"
    check_free_memory(_compute_peak_size(list(sizes.values())), subject)


def _get_read_size(splits_data_pages: bool) -> int:
    return FIRST_HEADER_READ_SIZE if splits_data_pages else HEADER_READ_SIZE


def _compute_peak_size(page_sizes: Sequence[int]) -> int:
    """Each column holds a page, and one page at a time is copied while it is decoded."""
    return sum(page_sizes) + max(page_sizes, default=0)
