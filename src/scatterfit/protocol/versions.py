"""Reading committed versions. Readers go through a manifest, never through a listing."""

from collections.abc import Awaitable, Callable

from scatterfit.buffers import Buffer
from scatterfit.concurrency import gather
from scatterfit.errors import CorruptObjectError, VersionPrunedError
from scatterfit.models.interface import SliceState
from scatterfit.protocol.manifest import Commit
from scatterfit.protocol.outputs import MAX_READ_SIZE, RoundOutputs, check_digest
from scatterfit.protocol.records import wait_until_visible
from scatterfit.protocol.run import Run
from scatterfit.protocol.sections import Section
from scatterfit.protocol.topology import OPTIMIZER_SECTION, PARAMETER_SECTION, Step, Task

SLICE_BYTES_PER_PARAMETER_BYTE = 3
"""The optimizer state is up to about twice as large as the parameters."""


class Version:
    """A committed version from 1 on. A read returns the committed bytes or raises."""

    def __init__(self, run: Run, parent: Commit, commit: Commit) -> None:
        self.manifest = commit.manifest
        self.outputs = RoundOutputs(run, parent, commit.manifest.generation)
        self._run = run

    async def read_section(self, slice_index: int, section_index: int) -> Buffer:
        async def read_sections(task: Task) -> list[Section] | None:
            section = await self.outputs.read_section(task, section_index)
            return None if section is None else [section]

        return (await self._read_committed(slice_index, read_sections))[0].payload

    async def read_state(self, slice_index: int) -> SliceState:
        """Return buffers that belong to the caller. A small slice takes a single request."""
        sizes = self.manifest.payload_sizes
        size = sizes.delta + SLICE_BYTES_PER_PARAMETER_BYTE * sizes.parameters
        if size > MAX_READ_SIZE:
            indices = (PARAMETER_SECTION, OPTIMIZER_SECTION)
            return SliceState(*await gather(self.read_section(slice_index, i) for i in indices))
        _, parameters, optimizer_state = await self._read_committed(
            slice_index, lambda task: self.outputs.read_object(task, size)
        )
        return SliceState(parameters.payload, optimizer_state.payload)

    async def _read_committed(
        self, slice_index: int, read: Callable[[Task], Awaitable[list[Section] | None]]
    ) -> list[Section]:
        version = self.manifest.round_index
        task = Task(version, Step.SLICE, slice_index)
        digest = self.manifest.slice_digests[slice_index]

        async def read_once() -> list[Section] | None:
            try:
                if sections := await read(task):
                    return [check_digest(section, digest) for section in sections]
            except CorruptObjectError as error:
                await self._check_not_pruned()
                raise CorruptObjectError(f"version {version} is damaged: {error}") from None
            await self._check_not_pruned()
            return None

        key = self.outputs.get_location(task).key
        return await wait_until_visible(self._run.client, read_once, key)

    async def _check_not_pruned(self) -> None:
        version = self.manifest.round_index
        if await self._run.client.head(self._run.keys.get_prune_marker(version)):
            raise VersionPrunedError(f"version {version} of {self.manifest.run_id} was pruned")


async def open_version(run: Run, version: int) -> Version:
    """Return a version that is known to be committed."""
    return Version(run, await run.get_commit(version - 1), await run.get_commit(version))
