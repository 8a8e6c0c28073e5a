"""What the spec stores for the label join, and what the join counts. Imports no kernel."""

import math
from bisect import bisect_right
from collections.abc import Iterable
from fractions import Fraction

import msgspec

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import FileRange, InputFile
from scatterfit.data.formats.interface import Layout
from scatterfit.data.join.entries import FLAG_BIT_COUNT
from scatterfit.data.order.plan import Stream

SMALL_TASK_SIZE = 32 << 20
MAX_SMALL_TASK_COUNT = 64
MAX_TASK_SIZE = 256 << 20
"""The bytes of the records that one task writes or reads."""


class KeyInput(msgspec.Struct, frozen=True, kw_only=True):
    """One side of the join. `files` may be replaced by copies with the same names."""

    files: tuple[InputFile, ...]
    config: DataConfig
    """A table without features, which reads the key as `row_id`, and the time."""
    requires_times: bool
    """See `Columns`."""
    layout: Layout = Layout()
    row_count: int = 0
    """Estimated from a sample, like `exchange_size`."""
    exchange_size: int = 0
    """The bytes of all its records."""

    @property
    def size(self) -> int:
        """The stored bytes of all files."""
        return sum(file.size for file in self.files)

    def list_ranges(self, source_index: int, source_count: int) -> list[FileRange]:
        """Return a source's equal share of the stored bytes."""
        ranges = [FileRange(index, 0, file.size) for index, file in enumerate(self.files)]
        bounds = (Fraction(source_index + step, source_count) for step in (0, 1))
        return Stream(ranges, {}).list_ranges(*bounds)


class LabelJoin(msgspec.Struct, frozen=True):
    """The result depends on these inputs, and not on the number of shards that compute it."""

    rows: KeyInput
    """In the order of the listing."""
    events: dict[str, KeyInput] = {}
    trained_file_count: int = 0
    """A chain has read the first files before, so their records supersede those of later files."""

    def list_inputs(self) -> list[KeyInput]:
        """Return the streams by their index, of which 0 is the rows."""
        return [self.rows, *self.events.values()]

    @property
    def exchange_size(self) -> float:
        """The estimated bytes of all records."""
        return sum(stream.exchange_size for stream in self.list_inputs())

    def choose_shard_count(self, max_task_size: float = MAX_TASK_SIZE) -> int:
        """Requests grow with the square of the shards, so a larger input also has larger tasks."""
        small_count = min(MAX_SMALL_TASK_COUNT, math.ceil(self.exchange_size / SMALL_TASK_SIZE))
        return max(1, small_count, math.ceil(self.exchange_size / max_task_size))

    @property
    def file_shift(self) -> int:
        """A row's position is its file's index, shifted by this, plus its `RowBatch.positions`."""
        return 63 - FLAG_BIT_COUNT - len(self.rows.files).bit_length()


class EventCounts(msgspec.Struct, frozen=True, kw_only=True):
    """The counts of one stream of events."""

    cutoff: int
    """`data.label_cutoff` or this stream's default, in microseconds since 1970."""
    event_count: int
    unmatched_event_count: int
    closed_row_count: int
    """The training rows that meet the label's condition, and are closed at the cutoff's minute."""
    closed_positive_count: int


class JoinCounts(msgspec.Struct, frozen=True, kw_only=True):
    """What the join commits besides its answers."""

    row_count: int
    """The distinct rows of the training input, including open and held-out ones."""
    duplicate_row_count: int
    labels: dict[str, EventCounts]
    source_ends: tuple[int, ...]
    """For each source, the position after the rows of it and of all earlier sources."""

    def get_cutoffs(self) -> dict[str, int]:
        """Return the cutoff of each stream."""
        return {name: counts.cutoff for name, counts in self.labels.items()}

    def list_sources(self, positions: Iterable[int]) -> range:
        """Return the sources of the rows from the first to the second of two `positions`."""
        first, last = (bisect_right(self.source_ends, position) for position in positions)
        return range(first, min(last + 1, len(self.source_ends)))
