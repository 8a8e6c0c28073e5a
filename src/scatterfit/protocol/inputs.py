"""The input files of a run in the store. Imports no kernel."""

import msgspec

from scatterfit.config.model import TunedSettings
from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import ThreadBridge
from scatterfit.core.input_files import InputFile
from scatterfit.data.dataset import Dataset
from scatterfit.errors import (
    InputUnavailableError,
    ObjectChangedError,
    StoreUnavailableError,
)
from scatterfit.protocol.visibility import wait_briefly
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location


class Inputs(msgspec.Struct, frozen=True):
    """The content of `RunSpec.inputs`."""

    train: Dataset
    holdout: Dataset | None
    tuned: TunedSettings | None = None
    """What inspection has tuned. The job of a stored run has it as `training.tuned`."""

    def list_datasets(self) -> list[Dataset]:
        return [self.train, *filter(None, [self.holdout])]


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
        if data is None:
            raise InputUnavailableError(f"{file.name}: the file was deleted during the run")
        if len(data) != end - start:
            raise StoreUnavailableError(f"{file.name}: the store returned a truncated body")
        return data

    return await client.retry(read_once)


class StoreFileSource:
    """A `FileSource` whose calls, made from threads, run on the event loop of `bridge`."""

    def __init__(self, client: StoreClient, bridge: ThreadBridge) -> None:
        self._client = client
        self._bridge = bridge
        self.downloaded_bytes = 0

    def read_file(self, file: InputFile, start: int, end: int) -> Buffer:
        return self._bridge.run(self._read_range(file, start, end))

    async def _read_range(self, file: InputFile, start: int, end: int) -> Buffer:
        data = await read_input_range(self._client, file, start, end)
        self.downloaded_bytes += len(data)
        return data
