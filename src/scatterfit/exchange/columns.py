"""What an encoding knows about the columns of a table. Imports no kernel."""

from dataclasses import dataclass
from enum import IntEnum
from typing import Literal, NamedTuple

NARROW_ROW_SIZE = 10
NARROW_VALUE_COUNT = 10
"""The bytes and the values of a row of `exchange/narrow_rows.py`."""
MAX_PACKED_FRACTION = 0.5
"""A checkpoint is packed only below this part of its slice, for which a worker has memory."""


class Kind(IntEnum):
    SIGNED = 0
    """Each column takes one byte: a sign and 16 octaves below the column's maximum in a block."""
    NON_NEGATIVE = 1
    """Each column takes one byte, with 32 octaves. A negative value is encoded as 0."""
    VECTOR = 2
    """The columns of a row share a one-byte scale, and each takes `vector_bit_count` bits."""


class ColumnGroup(NamedTuple):
    """Consecutive columns of one kind."""

    kind: Kind
    width: int = 1
    weight_column: int | None = None
    """For values only: a column that grows with the loss's curvature along this group, such as
    its AdaGrad accumulator. A delta prefers the rows whose squared changes times it are largest."""


ColumnEncodings = tuple[ColumnGroup, ...]


def count_columns(encodings: ColumnEncodings) -> int:
    return sum(group.width for group in encodings)


@dataclass(frozen=True)
class EncodingSettings:
    """How a table's sections and deltas are encoded. `journal/encoding.md` has the measurements."""

    is_quantized: bool = True
    """If false, every value is a float32 and the other settings have no effect."""
    vector_bit_count: Literal[2, 4, 8] = 4
    has_short_mantissas: bool = False
    """Whether a scalar has fewer than 3 mantissa bits. Entropy coding removes the unused ones."""
    has_bfloat16_values: bool = False
    """Whether the values of a version are rounded to bfloat16, which halves a stored version's
    parameters. The owner's residual keeps the lower bits."""
    sampling_threshold: float = 0.0
    """A shard sends a row whose root of the summed squared errors is below this threshold with
    a proportional probability, and scales it by the inverse. 0 sends every row."""
    delta_row_fraction: float = 1.0
    """The fraction of rows that a delta may change. Other changes wait in the owner's residual."""
    last_round_index: int | None = None
    """The round whose merge clears the owner's state of a `SparseTableExchange`. No later round
    uses its momentum, its residuals are below the precision of the values, and both together are
    two thirds of a checkpoint. None keeps them."""

    @property
    def is_bfloat16(self) -> bool:
        return self.is_quantized and self.has_bfloat16_values
