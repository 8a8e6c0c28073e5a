"""The round that evaluates the last version and commits the run's result."""

from collections.abc import Iterable

import msgspec

from scatterfit.config.features import SegmentColumn
from scatterfit.core.buffers import Buffer
from scatterfit.core.model import ProbabilisticModel, Replica, Statistics
from scatterfit.core.rows import RowBatch
from scatterfit.core.segments import combine_segments
from scatterfit.data.features.columns import get_features
from scatterfit.protocol.manifest import Evaluation
from scatterfit.protocol.topology import Step, Task
from scatterfit.worker.exceptions import RunComplete
from scatterfit.worker.rounds.round import Round
from scatterfit.worker.rounds.scheduler import TaskRunner


class EvaluationRound(Round):
    """Its manifest holds the model digest and the metrics."""

    async def run_steps(self) -> None:
        await self._claim_own_index(needs_replica=True)

        async def serve_shard(run_task: TaskRunner) -> None:
            await run_task(Step.EVALUATION, self._evaluate_holdout)
            await run_task(Step.MANIFEST, self._commit_result)

        await self._scheduler.serve_shards(serve_shard)
        if self._can_exit_early():
            raise RunComplete
        await self._wait_for_commit(self._read_manifest())

    async def _evaluate_holdout(self, task: Task) -> None:
        def evaluate_shard(replica: Replica, rows: Iterable[RowBatch]) -> bytes:
            digest = replica.compute_digest() if task.shard_index == 0 else ""
            if columns := self._get_segment_columns():
                from scatterfit.data.features.segments import assign_segments  # Loads NumPy.

                rows = assign_segments(rows, columns)
            return msgspec.msgpack.encode((digest, replica.evaluate_shard(rows)))

        payload, skipped = await self._operations.consume_rows(task, evaluate_shard)
        await self._operations.write_shard_output(task, [payload], skipped.add_count(Statistics()))

    async def _commit_result(self, task: Task) -> None:
        operations = self._operations
        headers, payloads = await operations.read_inputs(task)
        skipped_row_count = operations.sum_complete_coverage(headers).statistics.skipped_row_count
        evaluation = await operations.compute_in_thread(
            task, lambda: self._combine_evaluations(payloads, skipped_row_count)
        )
        await operations.write_manifest(
            skipped_row_count, history=self._history, evaluation=evaluation
        )

    def _combine_evaluations(self, payloads: list[Buffer], skipped_row_count: int) -> Evaluation:
        pairs = [msgspec.msgpack.decode(payload, type=tuple[str, bytes]) for payload in payloads]
        model = self._worker.model
        model_digest = pairs[0][0]
        evaluations = [evaluation for _, evaluation in pairs]
        sums, segments = combine_segments(model, evaluations, self._get_segment_columns())
        bins = model.compute_reliability(sums) if isinstance(model, ProbabilisticModel) else ()
        return Evaluation(
            model_digest, model.compute_metrics(sums), bins, skipped_row_count, segments
        )

    def _get_segment_columns(self) -> tuple[SegmentColumn, ...]:
        return get_features(self._worker.run.spec.job.data).segments

    def _can_exit_early(self) -> bool:
        """The core workers stay to take over whatever the evaluation still lacks."""
        worker = self._worker
        is_core_worker = worker.supervisor.is_core_worker
        return not (is_core_worker or worker.claim_manager.list_taken_over_indices())
