"""The types that the data layer shares with its callers. Imports no kernel."""

from dataclasses import dataclass, replace
from typing import TYPE_CHECKING, Protocol

import msgspec

from scatterfit.core.buffers import Buffer

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray


class InputFile(msgspec.Struct, frozen=True, array_like=True):
    """One input file, frozen at submission."""

    name: str
    """The path or s3:// URL that the user knows. Error messages use it."""
    size: int
    bucket: str = ""
    """Empty for a local file, whose path is `name`."""
    key: str = ""
    etag: str = ""


class InputSummary(msgspec.Struct, frozen=True):
    """What defaults are derived from."""

    field_count: int
    """The number of features per row: the numeric columns, then the categorical ones."""
    numeric_count: int
    row_count: int
    """Exact for a small input, otherwise estimated from a sample."""
    positive_rate: float
    """The mean label. Exact for a small input, otherwise estimated from a sample."""


class RowOptions(msgspec.Struct, frozen=True):
    """What a model needs beyond binary labels and hashes."""

    has_numeric_values: bool = False
    """Whether batches have `numeric_values`."""
    has_real_labels: bool = False
    """Whether a label is any finite number, such as a regression target or a class index."""


DEFAULT_OPTIONS = RowOptions()


@dataclass(frozen=True)
class RowBatch:
    """Consecutive parsed rows."""

    labels: "NDArray[np.float32]"
    """Shape (row_count,)."""
    hashes: "NDArray[np.uint32]"
    """Shape (row_count, field_count), C order. One uniform 32-bit hash per field, also for a
    missing value. A model maps it to the hash bucket `hash * hash_bucket_count >> 32`."""
    numeric_values: "NDArray[np.float32] | None" = None
    """Shape (row_count, numeric_count), C order, if `RowOptions` asks for it. NaN is missing, and
    a value can be infinite."""
    skipped_row_count: int = 0
    """Malformed rows that were left out. Each is counted in exactly one batch of an input."""
    is_divergence_check: bool = False
    """Marks training rows among the holdout's batches. They are not part of the metrics."""

    def mark_divergence_check(self) -> "RowBatch":
        """Return these rows for the check. Training has already counted their skipped rows."""
        return replace(self, is_divergence_check=True, skipped_row_count=0)


class StagedPart(msgspec.Struct, frozen=True, array_like=True):
    """Consecutive rows of one or more consecutive files."""

    name: str
    row_count: int
    file_index: int
    """The first file of the sequence that this part belongs to. It orders the parts."""
    separated_row_count: int = 0
    """If the order interleaves labels, this many positive rows follow all the negative ones."""


class StagedShard(msgspec.Struct, frozen=True):
    """The result of `stage_shard`."""

    shard_index: int
    shard_count: int
    parts: list[StagedPart]
    skipped_row_count: int


class FileSource(Protocol):
    """Blocking, thread-safe access to input files."""

    def read_file(self, file: InputFile, start: int, end: int) -> Buffer:
        """Return exactly the bytes `start` to `end`, where `start < end <= file.size`."""


class InputStorage(FileSource, Protocol):
    """The same access to the input files and to the parts that staging writes."""

    def read_part(self, name: str, start: int, end: int) -> Buffer:
        """Return these bytes of a part. They are unverified and may be corrupt."""

    def find_part(self, name: str) -> Buffer | None:
        """Return a whole part, unverified, or None if it does not exist."""

    def write_part(self, name: str, data: Buffer) -> None:
        """Store a part unless it exists."""
