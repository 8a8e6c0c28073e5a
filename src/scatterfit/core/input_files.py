"""Input files, and access to their bytes."""

from collections.abc import Callable, Iterable, Sequence
from typing import Literal, NamedTuple, Protocol, TypeVar

import msgspec

from scatterfit.core.buffers import Buffer

TimeKind = Literal["instant", "number"]
"""An instant is in microseconds since 1970 UTC. A plain number only orders."""
TimeInterval = tuple[float, float]

Result = TypeVar("Result")


class InputFile(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One input file, frozen at submission."""

    name: str
    """The path or s3:// URL that the user knows. Error messages use it, and its `key=value`
    directories are columns. A table's file whose path lacks them has `#/key=value/` appended."""
    size: int
    bucket: str = ""
    """Empty for a local file."""
    key: str = ""
    """`path`, unless `name` implies it. Every worker holds all files, so they must be small."""
    etag: str = ""
    table_key: str = ""
    """For a file of a Delta Lake or Iceberg table, its key in `DataConfig.table_schemas`."""
    digest: str = ""
    """For the copy of a local file, the XXH3-64 of its bytes, which outlasts a change of `etag`."""
    local_status: tuple[int, ...] = ()
    """For a local file, `st_mtime_ns`, `st_ctime_ns` and `st_ino` when it was listed."""
    max_holdout_fraction: float = 1.0
    """A warm start's chain has trained on the rows with higher split hashes. None is held out."""
    commit_range: tuple[int, ...] = ()
    row_count: int = 0
    deletions: tuple[tuple[int, int], ...] = ()
    """These three are unused. They keep the positions of the fields in stored specs."""
    time_range: TimeInterval | None = None
    """Bounds of the times of all its rows, both inclusive, in the unit of `RowBatch.times`."""
    time_kind: TimeKind | None = None
    """None if the rows have no time. Otherwise `time_range` may still be unknown."""
    excluded_intervals: tuple[TimeInterval, ...] = ()
    """Sorted, disjoint and half-open. If there are any, readers drop the rows whose time is in one
    of them or is missing."""
    trained_intervals: tuple[tuple[TimeInterval, ...], ...] = ()
    """For each of several labels, the times at which a chain has trained that head on its rows."""
    may_lack_times: bool = False
    """Whether `data.time` may be missing in some rows, of which `time_range` says nothing."""

    @property
    def path(self) -> str:
        """The path of a local file, or the key of an object."""
        return self.key or self.name.removeprefix(f"s3://{self.bucket}/")


class FileRange(NamedTuple):
    """The rows of a file from offset `start` up to `end`, where offsets run from 0 to its size.

    Each format maps offsets to rows monotonically, so adjacent ranges contain every row once. A
    plan therefore needs only the listing of the files.
    """

    file_index: int
    start: int
    end: int

    @property
    def size(self) -> int:
        """The stored bytes that the range stands for."""
        return self.end - self.start


class FileSource(Protocol):
    """Blocking, thread-safe access to input files."""

    def read_file(self, file: InputFile, start: int, end: int) -> Buffer:
        """Return exactly the bytes `start` to `end`, where `start < end <= file.size`."""


class TailSource(FileSource, Protocol):
    """A `FileSource` that can send many requests without a thread for each."""

    def read_tails(self, files: Sequence[InputFile], size: int) -> list[Buffer]:
        """Return the last `size` bytes, or all, of each of the non-empty `files`."""

    def map_file_groups(
        self,
        function: "Callable[[Sequence[InputFile], TailSource], list[Result]]",
        files: Sequence[InputFile],
    ) -> list[Result]:
        """Return `function(files, self)`, which must be picklable and have a result for each file.

        Other processes may call it with consecutive groups of the files.
        """


def clip_bounds(bounds: TimeInterval, excluded: Iterable[TimeInterval]) -> TimeInterval | None:
    """Return the inclusive bounds of the instants of `bounds` outside the merged `excluded`."""
    lower, upper = bounds
    for start, end in excluded:
        lower = end if start <= lower < end else lower
        upper = start - 1 if start <= upper < end else upper
    return (lower, upper) if lower <= upper else None
