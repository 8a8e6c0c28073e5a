"""Finds the pages that are decompressed as a whole, whose size the footer does not tell."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from scatterfit.data.formats.parquet.pages import DICTIONARY_PAGE, get_byte_range
from scatterfit.data.formats.parquet.parquet_kernels import FIELD_COUNT, parse_header
from scatterfit.data.formats.parquet.streams import view_page_bytes
from scatterfit.data.sources.reading import FileReader

MAX_WHOLE_PAGE_SIZE = 512 << 20
HEADER_READ_SIZE = 16 << 20
"""The stored bytes of one request for the page headers of a chunk."""


def measure_whole_pages(
    reader: FileReader, chunk: pq.ColumnChunkMetaData, splits_data_pages: bool, read_size: int
) -> int:
    """Return the uncompressed size of the largest one whose header is in `read_size` bytes.

    Further reads of that size follow while the remaining pages exceed `MAX_WHOLE_PAGE_SIZE`.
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
        if splits_data_pages or unread.start == start or remaining_size <= MAX_WHOLE_PAGE_SIZE:
            return max_size


def check_page_sizes(
    reader: FileReader, chunk: pq.ColumnChunkMetaData, splits_data_pages: bool
) -> None:
    """Raise `pa.ArrowCapacityError` for a whole page above `MAX_WHOLE_PAGE_SIZE`."""
    if chunk.total_uncompressed_size <= MAX_WHOLE_PAGE_SIZE:
        return
    size = measure_whole_pages(reader, chunk, splits_data_pages, HEADER_READ_SIZE)
    if size > MAX_WHOLE_PAGE_SIZE:
        raise pa.ArrowCapacityError(
            f"column {chunk.path_in_schema!r} has a page of {size} bytes, more than the limit of "
            f"{MAX_WHOLE_PAGE_SIZE}; write shorter values or smaller row groups"
        )
