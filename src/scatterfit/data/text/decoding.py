"""What a decoder of text returns: Arrow columns, and the position of every row."""

from typing import NamedTuple, Protocol

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.data.malformed_rows import MalformedRowError


class DecodedRows(NamedTuple):
    """Consecutive rows of text. Every value is a string, or null if it is empty or absent."""

    table: pa.RecordBatch
    row_offsets: NDArray[np.int64]
    """The offset in the text of each row of `table`."""
    errors: list[MalformedRowError]
    """The rows that `table` omits, in order."""
    size: int
    """The offset of the next row."""
    hashes: NDArray[np.uint32] | None = None
    """The fields that the decoder has hashed, unless one of their values is invalid."""


class Decoder(Protocol):
    """Decodes some columns of the files with one schema."""

    def decode_text(self, text: Buffer, stop: int, is_final: bool) -> DecodedRows:
        """Decode the first, and possibly all, of the rows that start before offset `stop`.

        The arguments are those of `Parser.parse_text`. The size is 0 only if the first row is
        incomplete or overlong.
        """
        ...


def create_table(columns: dict[str, pa.Array], row_count: int) -> pa.RecordBatch:
    """Return a batch of `row_count` rows, also if the job reads only partition directories."""
    return pa.record_batch(columns or {"": pa.nulls(row_count)})
