"""The round that prepares the input rows and commits version 0."""

from scatterfit.core.model import Statistics
from scatterfit.protocol.topology import Step, Task
from scatterfit.worker.rounds.round import Round
from scatterfit.worker.rounds.scheduler import TaskRunner


class StagingRound(Round):
    """Its manifest locates the rows. Version 0 follows from the spec, so it has no slices."""

    async def run_steps(self) -> None:
        await self._claim_own_index(needs_replica=False)

        async def serve_shard(run_task: TaskRunner) -> None:
            await run_task(Step.STAGING, self._stage_input)
            await run_task(Step.MANIFEST, self._commit_staged_input)

        await self._scheduler.serve_shards(serve_shard)
        await self._wait_for_commit(self._read_manifest())

    async def _stage_input(self, task: Task) -> None:
        worker = self._worker

        def record_checkpoint() -> None:
            worker.progress.finished_task_count += 1
            worker.progress.record_advance()

        async with worker.row_lock:
            with self._operations.record_work("stage"):
                description = await worker.source.stage_shard(task.shard_index, record_checkpoint)
        await self._operations.write_shard_output(task, [description], Statistics())

    async def _commit_staged_input(self, task: Task) -> None:
        headers, descriptions = await self._operations.read_inputs(task)
        statistics = self._operations.sum_complete_coverage(headers).statistics
        await self._operations.write_manifest(
            statistics.skipped_row_count, staged=tuple(map(bytes, descriptions))
        )
