"""The tasks that carry requests for table rows to the owners, and their responses back.

A section on the way to an owner has an update, which a pull leaves empty, and a request. A section
on the way back is described in protocol/responses.py.
"""

from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import cast

from msgspec.structs import replace

from scatterfit.core.buffers import Buffer, join_parts, split_parts
from scatterfit.core.concurrency import gather, map_concurrently
from scatterfit.core.model import WorkingSetModel
from scatterfit.core.statistics import Statistics
from scatterfit.errors import CorruptObjectError
from scatterfit.protocol.coverage import get_common_coverage, get_max_payload_sizes, sum_coverage
from scatterfit.protocol.outputs import RoundOutputs, join_digests
from scatterfit.protocol.responses import (
    can_decode_response,
    decode_response,
    encode_response,
    list_slice_digests,
)
from scatterfit.protocol.sections import Payloads, Section
from scatterfit.protocol.topology import Task
from scatterfit.protocol.versions import open_version
from scatterfit.protocol.visibility import wait_briefly
from scatterfit.protocol.working_set_graphs import PULL_PATH, UPDATE_PATH, RowPath, WorkingSetGraph
from scatterfit.worker.context import WorkerContext
from scatterfit.worker.rounds.scheduler import TaskRunner
from scatterfit.worker.rounds.tasks import TaskOperations, get_max_size, translate_corruption
from scatterfit.worker.slices import borrow_state


def list_messages(sections: Sequence[Buffer]) -> list[Buffer]:
    """Return the request, or the whole response, in each of `sections`."""
    return [split_parts(section)[1] for section in sections]


def append_requests(updates: Sequence[Buffer] | None, requests: Sequence[Buffer]) -> list[bytes]:
    return list(map(join_parts, zip(updates or [b""] * len(requests), requests, strict=True)))


class RowExchange:
    """Serves one round. Every response is checked against the parent version before it is used."""

    def __init__(
        self, worker: WorkerContext, outputs: RoundOutputs, operations: TaskOperations
    ) -> None:
        assert isinstance(outputs.graph, WorkingSetGraph)
        self.graph = outputs.graph
        self.model = cast(WorkingSetModel, worker.model)
        self._worker = worker
        self._operations = operations
        self._prefetched_responses = worker.prefetched_responses
        worker.prefetched_responses = {}
        self._sent_requests = worker.sent_requests
        worker.sent_requests = {}
        self._relayed_requests: dict[Task, list[bytes]] = {}
        """What the tasks of this worker have merged, so that their relays need no download."""

    async def run_pull(
        self, run_task: TaskRunner, list_requests: Callable[[Task], Awaitable[Sequence[Buffer]]]
    ) -> None:
        """Run one shard's tasks of `PULL_PATH`, if the round has them."""

        async def write_requests(task: Task) -> None:
            sections = append_requests(None, await list_requests(task))
            await self._operations.write_shard_output(task, sections, Statistics())

        await run_task(PULL_PATH.request, write_requests)
        await run_task(PULL_PATH.merged_request, self.merge_requests)
        await run_task(PULL_PATH.response, self._respond_to_pull)
        await run_task(PULL_PATH.relayed_response, partial(self.relay_responses, PULL_PATH))

    async def merge_requests(self, task: Task) -> None:
        """Write the union of a shard group's requests, and the partial sum of its updates."""
        headers, sections = await self._operations.read_inputs(task)
        with translate_corruption():
            coverage = sum_coverage(headers)
        column = self.graph.get_node(task).input_section_index
        requests = self._relayed_requests[task] = list(map(bytes, list_messages(sections)))

        def create_sections() -> list[bytes]:
            sums = None
            if task.step is UPDATE_PATH.merged_request:
                sums = self.model.sum_sections(column, [split_parts(s)[0] for s in sections])
            return append_requests(sums, self.model.unite_requests(column, requests))

        merged = await self._operations.compute_in_thread(task, create_sections)
        sizes = replace(get_max_payload_sizes(headers), partial_sum=get_max_size(merged))
        await self._operations.write_output(task, Payloads(merged), coverage, sizes)

    def create_responses(
        self, slice_index: int, digest: str, parameters: Buffer | None, sections: Sequence[Buffer]
    ) -> Payloads:
        """Return an owner's output, which has a section for each of the input `sections`."""
        requests = list_messages(sections)
        responses = self.model.gather_rows(slice_index, parameters, requests)
        # A relay does not keep the union that it has sent, and a pull is rare.
        if self.graph.grid.is_two_level or not digest:
            requests = [b""] * len(requests)
        return Payloads(list(map(partial(encode_response, digest.encode()), responses, requests)))

    async def relay_responses(self, path: RowPath, task: Task) -> None:
        """Divide the responses of a slice group to a shard group among its shards."""
        operations = self._operations
        merge_task = task._replace(step=path.merged_request)
        requests: Sequence[Buffer] = self._relayed_requests.pop(merge_task, [])
        if not requests:
            requests = list_messages((await operations.read_inputs(merge_task))[1])
        headers, sections = await operations.read_inputs(task)
        with translate_corruption():
            coverage = get_common_coverage(headers)
        payloads = await operations.compute_in_thread(
            task, lambda: Payloads(self._split_responses(task, sections, requests))
        )
        sections.clear()
        await operations.write_output(task, payloads, coverage, get_max_payload_sizes(headers))

    async def read_responses(self, task: Task) -> list[Buffer]:
        """Return the responses with the parent version's rows for `task`, in slice order."""
        if self.graph.has_pull:
            return list_messages((await self._operations.read_inputs(task))[1])
        worker = self._worker
        try:
            with self._operations.record_work(f"read for {task.step}"):
                return await self._read_parent_responses(task)
        except CorruptObjectError:
            await worker.wait_for_confirmation()
            with translate_corruption():  # The next generation pulls the rows.
                raise

    async def _respond_to_pull(self, task: Task) -> None:
        operations = self._operations
        index = task.shard_index
        async with borrow_state(self._worker, index, task.round_index - 1) as state:
            headers, sections = await operations.read_inputs(task)
            parameters = state.parameters if state else None
            payloads = await operations.compute_in_thread(
                task, partial(self.create_responses, index, "", parameters, sections)
            )
            coverage = operations.sum_complete_coverage(headers)
            await operations.write_output(task, payloads, coverage, get_max_payload_sizes(headers))

    async def _read_parent_responses(self, task: Task) -> list[Buffer]:
        worker = self._worker
        parent = await open_version(worker.run, task.round_index - 1)
        node = self.graph.get_response_node(UPDATE_PATH, task.shard_index)

        async def read_section(source_index: int) -> Buffer:
            source = Task(task.round_index - 1, node.input_step, source_index)
            if section := self._prefetched_responses.pop((source, task.shard_index), None):
                return section
            if source.step is UPDATE_PATH.response:
                return await _read_committed(parent.outputs, source, node.input_section_index)
            with suppress(CorruptObjectError):
                if stored := await parent.outputs.read_section(source, node.input_section_index):
                    return stored.payload
            return await self._bypass_relay(parent.outputs, source, task.shard_index)

        sections = await map_concurrently(read_section, node.input_shards)
        if list_slice_digests(sections) != parent.manifest.slice_digests:
            raise CorruptObjectError(f"the rows for {task} do not match their manifest")
        requests = self._sent_requests.pop(task.shard_index, [])
        contribution = Task(task.round_index - 1, UPDATE_PATH.request, task.shard_index)

        async def read_response(index: int) -> Buffer:
            """A worker that has not written the shard's contribution reads its request there."""
            section, sections[index] = sections[index], b""
            request = requests[index] if requests else b""
            if not can_decode_response(section, request):
                (request,) = list_messages(
                    [await _read_committed(parent.outputs, contribution, index)]
                )
            return decode_response(section, request)

        return await map_concurrently(read_response, range(len(sections)))

    async def _bypass_relay(self, outputs: RoundOutputs, relay: Task, shard_index: int) -> Buffer:
        """Compute one section of `relay`. A commit needs only the relays of one shard group."""
        node = outputs.graph.get_node(relay)
        contribution = Task(relay.round_index, UPDATE_PATH.request, shard_index)
        sources = [(contribution, self.graph.get_relayed_column(relay.shard_index))]
        sources += ((task, node.input_section_index) for task in outputs.graph.list_inputs(relay))
        request, *sections = await gather(_read_committed(outputs, *source) for source in sources)
        (section,) = await self._worker.runtime.run_blocking(
            lambda: self._split_responses(relay, sections, list_messages([request]))
        )
        return section

    def _split_responses(
        self, relay: Task, sections: Sequence[Buffer], requests: Sequence[Buffer]
    ) -> list[bytes]:
        digests = join_digests(list(list_slice_digests(sections)))
        column = self.graph.get_relayed_column(relay.shard_index)
        responses = self.model.split_responses(column, list_messages(sections), requests)
        return [encode_response(digests, response) for response in responses]


async def _read_committed(outputs: RoundOutputs, task: Task, section_index: int) -> Buffer:
    """Return a section that existed when its round was committed."""
    section: Section | None = await wait_briefly(lambda: outputs.read_section(task, section_index))
    if section is None:
        raise CorruptObjectError(f"{task} is missing")
    return section.payload
