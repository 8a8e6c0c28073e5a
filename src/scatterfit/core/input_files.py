"""Input files, the parts that staging makes of them, and access to both."""

from typing import Protocol

import msgspec

from scatterfit.core.buffers import Buffer


class InputFile(msgspec.Struct, frozen=True, array_like=True):
    """One input file, frozen at submission."""

    name: str
    """The path or s3:// URL that the user knows. Error messages use it, and its `key=value`
    directories are columns. A table's file whose path lacks them has `#/key=value/` appended."""
    size: int
    bucket: str = ""
    """Empty for a local file."""
    key: str = ""
    """For a local file, its path if that is not `name`."""
    etag: str = ""
    table_key: str = ""
    """For a file of a Delta Lake or Iceberg table, its key in `DataConfig.table_schemas`."""

    @property
    def path(self) -> str:
        """The path of a local file."""
        return self.key or self.name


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
