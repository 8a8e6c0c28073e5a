"""What the spec stores for the label join. Imports no kernel."""

import math
from fractions import Fraction
from functools import cached_property

import msgspec

from scatterfit.config.data import DataConfig, EventsConfig
from scatterfit.core.input_files import FileRange, InputFile
from scatterfit.core.labels import TrainedCutoff
from scatterfit.data.formats.interface import Layout
from scatterfit.data.order.intervals import Intervals
from scatterfit.data.order.plan import Stream
from scatterfit.preparation.join.entries import FLAG_BIT_COUNT

TYPICAL_RECORD_SIZE = 14
SMALL_TASK_SIZE = 64 << 20
MAX_SMALL_TASK_COUNT = 32
LOCAL_TASK_SIZE = 384 << 20
"""The bytes of the records that one task writes or reads in a join without workers."""

UNREAD_LABEL = "the joined label"
UNREAD_EVENTS = {UNREAD_LABEL: EventsConfig(input=(), key="-", time="-", window_seconds=(0, 0))}
"""With these, a reader needs no label column."""


class KeyInput(msgspec.Struct, frozen=True, kw_only=True, dict=True):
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
    excluded_row_count: int = 0
    """The estimated rows that a filter or a range drops. The sample may have missed kept ones."""
    file_scales: tuple[int, ...] = ()
    """See `Dataset.file_scales`. Without them, one source could hold most records."""

    @cached_property
    def size(self) -> int:
        """The stored bytes of all files."""
        return sum(file.size for file in self.files)

    def list_ranges(self, source_index: int, source_count: int) -> list[FileRange]:
        """Return a source's equal share of the scaled bytes."""
        ranges = [FileRange(index, 0, file.size) for index, file in enumerate(self.files)]
        bounds = (Fraction(source_index + step, source_count) for step in (0, 1))
        return Stream(ranges, {}, self.file_scales).list_ranges(*bounds)


class LabelJoin(msgspec.Struct, frozen=True):
    """The result depends on these inputs, and not on the number of shards that compute it."""

    rows: KeyInput
    """In the order of the listing."""
    events: dict[str, KeyInput] = {}
    trained_file_count: int = 0
    trained_end_time: int = 2**62
    """A chain has trained on the records before this time in that many first files, so those
    supersede the records of later files."""
    late_times: dict[int, Intervals] = {}
    """By the index of one of the trained files, the times of its records that are not trained."""
    low_traffic_labels: tuple[str, ...] = ()
    """The `events` that are few in the interval of the selected rows, but have their usual rate."""
    arrival_times: dict[int, int] = {}
    """By the index of one of the trained files, the `trained_end_time` of the join in which it was
    new. Of two records in such files, the one that the chain has trained on first supersedes."""
    delayed_labels: dict[str, tuple[TrainedCutoff, ...]] = {}
    """The `events` whose delays the answers have, each with its `Chain.trained_cutoffs`."""

    def list_inputs(self) -> list[KeyInput]:
        """Return the streams by their index, of which 0 is the rows."""
        return [self.rows, *self.events.values()]

    @property
    def exchange_size(self) -> float:
        """The estimated bytes of all records."""
        return sum(stream.exchange_size for stream in self.list_inputs())

    @property
    def max_exchange_size(self) -> float:
        """Like `exchange_size`, if no row were excluded."""
        excluded_count = sum(stream.excluded_row_count for stream in self.list_inputs())
        return self.exchange_size + TYPICAL_RECORD_SIZE * excluded_count

    def choose_shard_count(self, max_task_size: float = LOCAL_TASK_SIZE) -> int:
        """Requests grow with the square of the shards, so a larger input also has larger tasks."""
        size = self.max_exchange_size
        small_count = min(MAX_SMALL_TASK_COUNT, math.ceil(size / SMALL_TASK_SIZE))
        return max(1, small_count, math.ceil(size / max_task_size))

    @property
    def file_shift(self) -> int:
        """A row's position is its file's index, shifted by this, plus its `RowBatch.positions`."""
        return 63 - FLAG_BIT_COUNT - bool(self.late_times) - len(self.rows.files).bit_length()
