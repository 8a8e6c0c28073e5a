"""The round that exchanges records by key before the training. It has no replica."""

from abc import abstractmethod
from collections.abc import Iterable
from functools import cached_property
from itertools import islice

from scatterfit.core.buffers import Buffer, join_parts, split_parts
from scatterfit.core.rows import RowBatch
from scatterfit.core.statistics import Statistics
from scatterfit.data.keyed_exchange import KeyedExchange, check_input_size
from scatterfit.protocol.coverage import get_common_coverage, sum_coverage
from scatterfit.protocol.sections import Coverage, Payloads, PayloadSizes
from scatterfit.protocol.topology import Step, Task
from scatterfit.worker.rounds.round import Round
from scatterfit.worker.rounds.scheduler import TaskRunner
from scatterfit.worker.rounds.tasks import RowFunction, translate_corruption


class KeyedExchangeRound(Round):
    """Its manifest names each source's answer, which `protocol.versions.read_answer` returns."""

    step_concurrency = 1

    @abstractmethod
    def create_exchange(self) -> KeyedExchange: ...

    @cached_property
    def _exchange(self) -> KeyedExchange:
        return self.create_exchange()

    async def run_steps(self) -> None:
        await self._claim_own_index(needs_replica=False)

        async def serve_shard(run_task: TaskRunner) -> None:
            await run_task(Step.KEYS, self._scatter_keys)
            await run_task(Step.RELAYED_KEYS, self._relay_parts)
            await run_task(Step.REPLIES, self._reply_to_sources)
            await run_task(Step.RELAYED_REPLIES, self._relay_parts)
            await run_task(Step.ANSWER, self._combine_replies)
            await run_task(Step.MANIFEST, self._commit_answers)

        await self._scheduler.serve_shards(serve_shard)
        with self._worker.timeline.record_span(self._index, "read manifest"):
            await self._wait_for_commit(self._read_manifest())

    async def _scatter_keys(self, task: Task) -> None:
        def split_rows(batches: Iterable[RowBatch]) -> list[bytes]:
            return self._pack_parts(task, self._exchange.split_rows(task.shard_index, batches))

        async def get_function() -> RowFunction[RowBatch, list[bytes]]:
            return split_rows

        sections: list[bytes]
        sections, _ = await self._operations.scan_rows(task, get_function)
        await self._operations.write_shard_output(task, sections, Statistics())

    async def _relay_parts(self, task: Task) -> None:
        headers, sections = await self._operations.read_inputs(task, check_input_size)
        with translate_corruption():
            coverage = sum_coverage(headers)

        def transpose_parts() -> Payloads:
            columns = zip(*map(split_parts, sections), strict=True)
            return Payloads(list(map(join_parts, columns)))

        payloads = await self._operations.compute_in_thread(task, transpose_parts)
        sections.clear()
        await self._operations.write_output(task, payloads, coverage, PayloadSizes())

    async def _reply_to_sources(self, task: Task) -> None:
        _, records = await self._read_parts(task)

        def create_replies() -> list[bytes]:
            return self._pack_parts(
                task, self._exchange.reply_to_sources(task.shard_index, records)
            )

        sections = await self._operations.compute_in_thread(task, create_replies)
        records.clear()
        await self._operations.write_shard_output(task, sections, Statistics())

    async def _combine_replies(self, task: Task) -> None:
        coverage, replies = await self._read_parts(task)
        payloads = await self._operations.compute_in_thread(
            task, lambda: Payloads(self._exchange.combine_replies(task.shard_index, replies))
        )
        await self._operations.write_output(task, payloads, coverage, PayloadSizes())

    async def _commit_answers(self, task: Task) -> None:
        operations = self._operations
        headers, summaries = await operations.read_inputs(task, check_input_size)
        with translate_corruption():
            coverage = get_common_coverage(headers)
        revision = await operations.compute_in_thread(
            task, lambda: self._exchange.revise_input(summaries)
        )
        manifest = operations.create_manifest(
            0,
            answer_digests=tuple(header.object_digest for header in headers),
            contribution_hash=coverage.contribution_hash,
            revision=revision,
        )
        await operations.write_manifest(manifest)

    async def _read_parts(self, task: Task) -> tuple[Coverage, list[Buffer]]:
        """Return what each shard has sent to the shard of `task`, each exactly once."""
        headers, sections = await self._operations.read_inputs(task, check_input_size)
        coverage = self._operations.sum_complete_coverage(headers)
        return coverage, [part for section in sections for part in split_parts(section)]

    def _pack_parts(self, task: Task, parts: Iterable[Buffer]) -> list[bytes]:
        """Return the sections of a task that has one part for each shard."""
        remaining_parts = iter(parts)
        groups = self._stage.graph.get_grid(task.step).slice_groups
        return [join_parts(list(islice(remaining_parts, len(group)))) for group in groups]
