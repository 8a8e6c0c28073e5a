"""The input files of a run in the store. Imports no kernel."""

import asyncio
import datetime
from collections.abc import Callable
from itertools import pairwise
from typing import TypeVar

import msgspec
import xxhash
from msgspec.structs import replace

from scatterfit.config.model import TunedSettings
from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import ThreadBridge
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.core.level_history import LevelHistory
from scatterfit.data.dataset import Dataset
from scatterfit.errors import (
    InputUnavailableError,
    ObjectChangedError,
    StoreUnavailableError,
)
from scatterfit.preparation.join.spec import KeyInput, LabelJoin
from scatterfit.preparation.lookups.spec import LookupInput
from scatterfit.protocol.keys import REPLAY_INPUT_INFIX, KeyLayout
from scatterfit.protocol.visibility import wait_briefly
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

DIGEST_RANGE_SIZE = 8 << 20

_Input = TypeVar("_Input", Dataset, KeyInput, LookupInput)


class Inputs(msgspec.Struct, frozen=True):
    """The content of `RunSpec.inputs`."""

    train: Dataset
    holdout: Dataset | None
    tuned: TunedSettings | None = None
    """What inspection has tuned. The job of a stored run has it as `training.tuned`."""
    new_duration: float = 0.0
    """The microseconds of `data.train_range` that no ancestor has trained one head on."""
    level_changes: dict[datetime.date, float] = {}
    """The `Promotion.level_change` of the ancestors of the last weeks, by their date."""
    join: LabelJoin | None = None
    estimated_cutoffs: dict[str, int] = {}
    """By event stream. The join commits the exact ones."""
    level_histories: tuple[LevelHistory, ...] = ()
    """Those of a warm start's base. A spec stores them only in its `SetAsidePlan`."""
    model_files: tuple[InputFile, ...] = ()
    """Only in a scoring run: the tensor file of its export, and then the shards."""
    lookups: dict[str, LookupInput] = {}
    """The tables of `data.lookups` of which the job reads a column."""

    def list_datasets(self) -> list[Dataset]:
        return [self.train, *filter(None, [self.holdout])]

    def index_files(self) -> dict[str, tuple[InputFile, ...]]:
        """Return the files of each input by a name for its role. Inputs can share files."""
        streams = enumerate(self.join.list_inputs() if self.join else ())
        files = {"train": self.train.files, "holdout": self.holdout.files if self.holdout else ()}
        files |= {"model": self.model_files} if self.model_files else {}
        files |= {f"table{index}": t.files for index, t in enumerate(self.lookups.values())}
        return files | {f"stream{index}": stream.files for index, stream in streams}

    def list_files(self) -> list[InputFile]:
        """Return each object or local file once."""
        groups = self.index_files().values()
        return list({(file.bucket, file.path): file for files in groups for file in files}.values())

    def replace_files(self, convert_file: Callable[[InputFile], InputFile]) -> "Inputs":
        """Return these inputs with the result of `convert_file` in place of each file."""

        def convert_input(value: _Input) -> _Input:
            return replace(value, files=tuple(map(convert_file, value.files)))

        if join := self.join:
            events = {name: convert_input(stream) for name, stream in join.events.items()}
            join = replace(join, rows=convert_input(join.rows), events=events)
        holdout = self.holdout and convert_input(self.holdout)
        return replace(
            self,
            train=convert_input(self.train),
            holdout=holdout,
            join=join,
            lookups={name: convert_input(table) for name, table in self.lookups.items()},
            model_files=tuple(map(convert_file, self.model_files)),
        )


async def read_input_range(client: StoreClient, file: InputFile, start: int, end: int) -> Buffer:
    """Read from the version of `file` that the spec froze, or raise `InputUnavailableError`."""

    async def read_once() -> Buffer:
        location = Location(file.bucket, file.path)
        try:
            data = await wait_briefly(
                lambda: client.get_confirmed(location, range(start, end), if_match=file.etag)
            )
        except ObjectChangedError:
            raise InputUnavailableError(f"{file.name}: the file changed during the run") from None
        if data is None and file.digest:
            raise InputUnavailableError(
                f"{file.name}: the file was deleted from the store, and `resume` can upload it "
                "again only if the local file exists unchanged"
            )
        if data is None:
            raise InputUnavailableError(f"{file.name}: the file was deleted during the run")
        if len(data) != end - start:
            raise StoreUnavailableError(f"{file.name}: the store returned a truncated body")
        return data

    async with client.input_queue.admit_download(end - start):
        return await client.retry(read_once)


async def find_intact_etag(client: StoreClient, file: InputFile) -> str | None:
    """Return the current ETag of a local file's copy, or None unless it has the original bytes.

    The first caller that meets a new ETag reads the whole object. A marker spares the others that.
    """
    info = await client.head(Location(file.bucket, file.path))
    if info is None or info.size != file.size:
        return None
    marker = Location(
        file.bucket, f"{file.path}.etag-{xxhash.xxh3_64_hexdigest(info.etag.encode())}"
    )
    if info.etag == file.etag or await client.head(marker):
        return info.etag
    current_file = msgspec.structs.replace(file, etag=info.etag)
    digest = xxhash.xxh3_64()
    for start, end in list_ranges(0, file.size, DIGEST_RANGE_SIZE):
        digest.update(await read_input_range(client, current_file, start, end))
    if digest.hexdigest() != file.digest:
        return None
    await client.create(marker, b"")
    return info.etag


async def find_intact_copy(client: StoreClient, file: InputFile) -> InputFile | None:
    """Return the newest copy of a local file that has the original bytes, with its current ETag."""
    listing = await client.list_objects(Location(file.bucket, file.path + REPLAY_INPUT_INFIX))
    for key in sorted([file.path, *(info.key for info in listing if info.size)], reverse=True):
        copy = msgspec.structs.replace(file, key=key)
        if etag := await find_intact_etag(client, copy):
            return msgspec.structs.replace(copy, etag=etag)
    return None


def compute_file_digest(source: FileSource, file: InputFile) -> str:
    digest = xxhash.xxh3_64()
    for start, end in list_ranges(0, file.size, DIGEST_RANGE_SIZE):
        digest.update(source.read_file(file, start, end))
    return digest.hexdigest()


def list_ranges(start: int, end: int, range_size: int) -> list[tuple[int, int]]:
    return list(pairwise([*range(start, end, range_size), end]))


class StoreFileSource:
    """A `FileSource` whose calls, made from threads, run on the event loop of `bridge`.

    A log may have another ETag if the run of `keys` has its marker. `has_replay_inputs` saves the
    wait for a local file's first copy, which was deleted when the run succeeded.
    """

    def __init__(
        self,
        client: StoreClient,
        bridge: ThreadBridge,
        keys: KeyLayout | None = None,
        has_replay_inputs: bool = False,
    ) -> None:
        self._keys = keys
        self._has_replay_inputs = has_replay_inputs
        self._client = client
        self._bridge = bridge
        self.downloaded_bytes = 0
        self._rewritten_files: dict[InputFile, InputFile] = {}
        self._digest_lock = asyncio.Lock()

    def read_file(self, file: InputFile, start: int, end: int) -> Buffer:
        return self._bridge.run(self._read_range(file, start, end))

    async def _read_range(self, file: InputFile, start: int, end: int) -> Buffer:
        if self._has_replay_inputs and file.digest and file not in self._rewritten_files:
            self._rewritten_files[file] = await self._find_rewritten_file(file) or file
        current_file = self._rewritten_files.get(file, file)
        try:
            data = await read_input_range(self._client, current_file, start, end)
        except InputUnavailableError:
            if not (rewritten_file := await self._find_rewritten_file(file)):
                raise
            self._rewritten_files[file] = rewritten_file
            data = await read_input_range(self._client, rewritten_file, start, end)
        self.downloaded_bytes += len(data)
        return data

    async def _find_rewritten_file(self, file: InputFile) -> InputFile | None:
        if file.digest:
            async with self._digest_lock:
                return await find_intact_copy(self._client, file)
        if self._keys is None:
            return None
        info = await self._client.head(Location(file.bucket, file.path))
        if info is None or info.size != file.size:
            return None
        marker = self._keys.get_log_marker(file.name, info.etag)
        if await self._client.head(marker) or await self._admit_unconfirmed_log(file):
            return msgspec.structs.replace(file, etag=info.etag)
        return None

    async def _admit_unconfirmed_log(self, file: InputFile) -> bool:
        """Return whether `file` may be read under an ETag that has no marker."""
        return False
