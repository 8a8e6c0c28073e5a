"""What the spec of a scoring run adds, and the files of its output."""

from collections.abc import Iterable, Sequence
from itertools import accumulate

import msgspec
import xxhash

from scatterfit.core.input_files import FileRange, InputFile
from scatterfit.protocol.keys import UPLOAD_MARKER_PREFIX
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location, ObjectInfo, confirm_listings

SUCCESS_NAME = "_SUCCESS"
"""Written last. An output without it is incomplete."""
OWNER_NAME = "_RUN"
"""Has the id of the only run that may write to an output URL."""
PART_NAME_PREFIX = "part-"
ROW_COUNT_KEY = "scored_row_count"
"""In the profile of the run's result."""


class ScoringSpec(msgspec.Struct, frozen=True, kw_only=True):
    model_digest: str
    output: str
    """The user's URL or absolute path. For a path, the client downloads the parts."""
    prefix: Location
    """Of the objects that the workers write."""
    shard_offsets: tuple[int, ...]
    """The bounds of the shards in the concatenation of all input files."""
    schema: bytes
    """The Arrow schema of every part: the kept columns, and then the predictions."""
    part_row_count: int
    """The rows of each part but a shard's last, so that all attempts write the same parts."""
    max_block_size: int = 0
    """The bytes of a block of a `StreamedTable`, or 0 if each worker holds the whole export."""
    is_outside_copy: bool = False
    """Never stored. Whether the run is in a copy of its store that does not include `prefix`."""

    def locate_file(self, name: str) -> Location:
        return Location(self.prefix.bucket, self.prefix.key + name)

    def locate_upload_markers(self, store_bucket: str) -> Location:
        """Return the prefix of the keys `PART/TOKEN`, which name the parts with open uploads.

        All runs of a store that write to one URL share it.
        """
        digest = xxhash.xxh3_128_hexdigest("/".join(self.prefix).encode())
        return Location(store_bucket, f"{UPLOAD_MARKER_PREFIX}{digest}/")

    def list_ranges(self, files: Sequence[InputFile], shard_index: int) -> list[FileRange]:
        """Return the non-empty ranges of one shard."""
        start, end = self.shard_offsets[shard_index : shard_index + 2]
        offsets = accumulate((file.size for file in files), initial=0)
        ranges = (
            FileRange(index, max(start - offset, 0), min(end - offset, file.size))
            for index, (file, offset) in enumerate(zip(files, offsets, strict=False))
        )
        return [file_range for file_range in ranges if file_range.size > 0]


class OutputIndex(msgspec.Struct, frozen=True):
    """The content of the file `SUCCESS_NAME`."""

    run_id: str
    model_digest: str
    row_count: int
    files: dict[str, int]
    """The row count of each part, in input order."""


def format_part_name(run_id: str, shard_index: int, part_index: int) -> str:
    """The names sort in input order. A late worker of another run cannot occupy one."""
    return f"{PART_NAME_PREFIX}{shard_index:04}-{part_index:05}-{run_id}.parquet"


def is_part_of_run(name: str, run_id: str) -> bool:
    return name.startswith(PART_NAME_PREFIX) and name.endswith(f"-{run_id}.parquet")


async def list_output(client: StoreClient, prefix: Location) -> dict[str, ObjectInfo]:
    """Return the objects under `prefix` by name, without the markers of directories."""
    with confirm_listings():
        listing = await client.list_objects(prefix)
    return {info.key.removeprefix(prefix.key): info for info in listing if info.key[-1] != "/"}


def list_foreign_names(names: Iterable[str], index: OutputIndex) -> list[str]:
    """Return those of `names` that do not belong to the output of `index`."""
    return sorted(set(names) - {*index.files, SUCCESS_NAME, OWNER_NAME})
