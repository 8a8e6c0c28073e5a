"""What the readers of Delta Lake and Iceberg snapshots have in common."""

from collections.abc import Callable, Collection, Mapping
from typing import TYPE_CHECKING, Any, Literal, NamedTuple, Protocol

from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.errors import InvalidInputError

if TYPE_CHECKING:
    import pyarrow as pa

ICEBERG_KEY = b"iceberg"
"""In an Iceberg schema's metadata: the JSON of its name mapping, by field id, and of the ids of
the fields that have a default value."""

Origin = Literal["insert", "copy", "merge"]
"""Whether the commit of a file has removed no file, at most as many as it added, or more."""


class FileSystem(FileSource, Protocol):
    """Blocking, thread-safe access to the disk or to the job's store, by path or s3:// URL."""

    def list_directory(self, directory: str) -> Mapping[str, InputFile | None]:
        """Return the files under `directory`, which ends with "/", by name.

        None means that `describe_file` must be called. A writer's temporary file may vanish first.
        """

    def describe_file(self, name: str) -> InputFile:
        """Return the file `name`. Raises `InvalidInputError` if it does not exist."""


class ColumnBounds(NamedTuple):
    """Inclusive bounds of one column in a file or a row group."""

    lower: Any
    upper: Any
    """Like `lower`, a stored value of `value_type`. That of a date or a timestamp is an integer."""
    value_type: "pa.DataType"
    has_nulls: bool
    """Also true if that is unknown."""


class LiveFile(NamedTuple):
    """A data file of a table's current snapshot."""

    name: str
    """An absolute path or an s3:// URL."""
    size: int
    partition: dict[str, str | None]
    """The value of each partition field, in the table's order."""
    commit_order: tuple[int, ...]
    """Ascends with the time at which the file was added."""
    unsupported_feature: str | None = None
    """What the file's rows cannot be read without. It matters only if the file is selected."""
    bounds: Mapping[str, tuple[str, str]] = {}
    """The lowest and highest value of time partition fields that are newer than the file."""
    origin: Origin = "insert"
    """Known only without a day partition, and until the commit expires."""
    time_names: tuple[str, ...] = ()
    """The table's date and timestamp columns."""
    find_bounds: Callable[[str], ColumnBounds | None] = lambda _: None
    """Returns the logged bounds of a column by its name. Dates and timestamps are microseconds."""


class UnsupportedTableError(InvalidInputError):
    """No file of a table can be read. `partition_keys` are those that its metadata gives."""

    def __init__(self, message: str, partition_keys: Collection[str] = ()) -> None:
        super().__init__(message)
        self.partition_keys = partition_keys


class Snapshot(NamedTuple):
    files: list[LiveFile]
    schema: "pa.Schema"
    """The table's current columns, with the metadata that identifies them in a file."""


def list_time_names(schema: "pa.Schema") -> tuple[str, ...]:
    return tuple(f.name for f in schema if str(f.type).startswith(("date", "timestamp")))


def read_whole_file(file: InputFile, source: FileSource) -> bytes:
    return bytes(source.read_file(file, 0, file.size)) if file.size else b""


def resolve_location(location: str, root: str, is_in_store: bool) -> str:
    """Return the path or s3:// URL for an absolute location in the metadata of the table `root`."""
    scheme, _, rest = location.partition(":")
    if is_in_store:
        if scheme in ("s3", "s3a", "s3n"):
            return f"s3:{rest}"
    elif location.startswith("/") or scheme == "file":
        return "/" + location.removeprefix("file:").lstrip("/")
    raise InvalidInputError(f"{root}: the table refers to {location}, which is in other storage")
