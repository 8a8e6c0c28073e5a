"""Reading committed versions. Readers go through a manifest, never through a listing."""

from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial

from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import gather
from scatterfit.core.model import SliceState
from scatterfit.errors import CorruptObjectError, DamagedVersionError, VersionPrunedError
from scatterfit.protocol.backups import read_intact_copy
from scatterfit.protocol.coverage import sum_coverage
from scatterfit.protocol.manifest import Commit, Manifest
from scatterfit.protocol.outputs import MAX_READ_SIZE, RoundOutputs, check_digest
from scatterfit.protocol.run import Run
from scatterfit.protocol.sections import Header, Section
from scatterfit.protocol.topology import (
    ANSWER_SECTION,
    OPTIMIZER_SECTION,
    PARAMETER_SECTION,
    Step,
    Task,
)
from scatterfit.protocol.visibility import wait_briefly
from scatterfit.storage.interface import Location

SliceRead = Callable[[RoundOutputs, Task], Awaitable[list[Section] | None]]

MAX_WHOLE_READ_FACTOR = 4
SLICE_BYTES_PER_PARAMETER_BYTE = 3
"""The optimizer state is up to about twice as large as the parameters."""


class Version:
    """The objects of a committed round. restoration.py joins them into a whole version.

    The slices of a keyed exchange are its answers.
    A read returns the committed bytes, or raises `VersionPrunedError` or `DamagedVersionError`.
    """

    def __init__(self, run: Run, parent: Commit | None, commit: Commit) -> None:
        self.manifest = commit.manifest
        self.outputs = RoundOutputs(run, parent, commit.manifest.generation)
        self._stored_outputs = [self.outputs]
        if run.other_copy is not None:
            self._stored_outputs += [RoundOutputs(run.other_copy, parent, self.outputs.generation)]
        self._run = run
        self._parent = parent

    @property
    def expected_slice_size(self) -> int:
        sizes = self.manifest.payload_sizes
        return sizes.delta + SLICE_BYTES_PER_PARAMETER_BYTE * sizes.parameters

    async def read_section(
        self, slice_index: int, section_index: int, waits_if_missing: bool = True
    ) -> Buffer:
        """Only a checkpoint has other sections than the delta."""
        read = partial(_read_section, section_index)
        return (await self._read_committed(slice_index, read, waits_if_missing))[0].payload

    async def read_state(self, slice_index: int) -> SliceState:
        """Return buffers that belong to the caller. A small slice takes a single request."""
        if self.expected_slice_size > MAX_READ_SIZE:
            indices = (PARAMETER_SECTION, OPTIMIZER_SECTION)
            return SliceState(*await gather(self.read_section(slice_index, i) for i in indices))
        _, parameters, optimizer_state = await self.read_slice(slice_index)
        return SliceState(parameters.payload, optimizer_state.payload)

    async def read_slice(self, slice_index: int) -> list[Section]:
        """Return all sections of a slice."""
        return await self._read_committed(slice_index, self.read_whole_slice)

    async def read_whole_slice(self, outputs: RoundOutputs, task: Task) -> list[Section] | None:
        """Like `outputs.read_object`, but a hedge or a retry repeats one range of a large slice."""
        if self.expected_slice_size <= MAX_WHOLE_READ_FACTOR * MAX_READ_SIZE:
            return await outputs.read_object(task, self.expected_slice_size)
        indices = range(OPTIMIZER_SECTION + 1)
        sections = await gather(outputs.read_section(task, index) for index in indices)
        return list(filter(None, sections)) if all(sections) else None

    async def read_merge_inputs(self, slice_index: int) -> list[Section]:
        """Return the sections that a slice has merged in this round, which is no checkpoint."""
        graph = self._run.topology.get_training_graph(self.manifest.round_index)
        merge = Task(self.manifest.round_index, graph.merge_step, slice_index)
        read = partial(_read_section, graph.get_node(merge).input_section_index)
        inputs = await gather(self._read_any_copy(task, read) for task in graph.list_inputs(merge))
        self.check_merge_inputs([section.header for (section,) in inputs])
        return [section for (section,) in inputs]

    async def read_retained_input(self, task: Task) -> list[Section]:
        """Return all sections of one of `Stage.list_retained_inputs`."""
        return await self._read_any_copy(task, RoundOutputs.read_object)

    def check_merge_inputs(self, headers: Sequence[Header]) -> None:
        """Raise `DamagedVersionError` unless the inputs sum the committed contributions."""
        manifest = self.manifest
        if sum_coverage(headers).contribution_hash != manifest.contribution_hash:
            cause = "its retained inputs sum other contributions than its manifest names"
            raise DamagedVersionError(manifest.run_id, manifest.round_index, cause)

    async def _read_committed(
        self, slice_index: int, read: SliceRead, waits_if_missing: bool = True
    ) -> list[Section]:
        """Read the slice that the manifest names."""
        version = self.manifest.round_index
        task = Task(version, Step.SLICE if version > 0 else Step.ANSWER, slice_index)
        digest = (self.manifest.slice_digests or self.manifest.answer_digests)[slice_index]

        async def read_and_check(outputs: RoundOutputs, task: Task) -> list[Section] | None:
            sections = await read(outputs, task)
            return sections and [check_digest(section, digest) for section in sections]

        return await self._read_any_copy(task, read_and_check, waits_if_missing)

    async def _read_any_copy(
        self, task: Task, read: SliceRead, waits_if_missing: bool = True
    ) -> list[Section]:
        """Read the output of the committed generation, or else of a replay or of its original."""
        version = self.manifest.round_index

        async def read_any_generation() -> list[Section] | None:
            corruption = None
            for outputs in self._stored_outputs:
                try:
                    if sections := await read(outputs, task):
                        return sections
                except CorruptObjectError as error:
                    corruption = str(error)
                if self._run.is_copy:
                    self._run.damaged_slice_indices.add(task.shard_index)
            if await self._run.is_pruned(version):
                raise VersionPrunedError(f"version {version} of {self.manifest.run_id} was pruned")
            generations = await list_replayed_generations(self._run, version)
            for generation in generations + await self._run.list_original_generations(version):
                with suppress(CorruptObjectError):
                    outputs = RoundOutputs(self._run, self._parent, generation)
                    if sections := await read(outputs, task):
                        return sections
            if corruption is not None:
                raise DamagedVersionError(self.manifest.run_id, version, corruption)
            return None

        attempt = wait_briefly(read_any_generation) if waits_if_missing else read_any_generation()
        if sections := await attempt:
            return sections
        cause = f"{self.outputs.get_location(task).key} is missing"
        raise DamagedVersionError(self.manifest.run_id, version, cause)


async def _read_section(index: int, outputs: RoundOutputs, task: Task) -> list[Section] | None:
    section = await outputs.read_section(task, index)
    return None if section is None else [section]


async def list_replayed_generations(run: Run, version: int) -> list[int]:
    """Return the generations that hold further copies of a version's slices, newest first."""
    prefix = run.keys.get_replay_prefix(version)
    generations = set()
    for info in await run.client.list_objects(prefix):
        if stored := await read_intact_copy(
            run.client, Location(prefix.bucket, info.key), Manifest
        ):
            generations.add(stored.record.generation)
        elif (name := info.key.removeprefix(prefix.key).partition(".")[0]).isdecimal():
            generations.add(int(name))  # The replay began in this generation.
    return sorted(generations, reverse=True)


async def is_superseded(run: Run, error: DamagedVersionError) -> bool:
    """Return whether the damaged version belongs to `run` and is no longer needed."""
    if error.version <= 0:  # Every later round may read its answers.
        return False
    return error.run_id == run.spec.run_id and await run.read_commit(error.version + 1) is not None


async def open_version(run: Run, version: int) -> Version:
    """Return a version that is known to be committed."""
    return Version(run, await run.get_parent_commit(version), await run.get_commit(version))


async def read_answer(run: Run, round_index: int, source_index: int) -> Buffer:
    """Return the `Answer.content` of a committed keyed exchange, or raise `DamagedVersionError`."""
    return await (await open_version(run, round_index)).read_section(source_index, ANSWER_SECTION)
