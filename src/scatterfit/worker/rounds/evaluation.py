"""The round that fits and evaluates the final model, and commits the run's result."""

from collections.abc import Iterable
from typing import TYPE_CHECKING

from scatterfit.core.buffers import Buffer
from scatterfit.core.intercept import InterceptFit
from scatterfit.core.model import WorkingSet
from scatterfit.core.rows import RowBatch
from scatterfit.core.statistics import Statistics
from scatterfit.data.order.revision import InputRevision
from scatterfit.errors import InputUnavailableError
from scatterfit.protocol.manifest import Evaluation
from scatterfit.protocol.topology import Step, Task
from scatterfit.worker.exceptions import RunComplete
from scatterfit.worker.rounds.round import Round
from scatterfit.worker.rounds.scheduler import TaskRunner
from scatterfit.worker.rounds.set_aside import iterate_set_aside

if TYPE_CHECKING:
    from scatterfit.data.holdout.set_aside import SetAsideRows
    from scatterfit.models.evaluation.final_evaluation import Evaluator


class EvaluationRound(Round):
    """Its manifest holds the intercept, the model digest and the metrics.

    If the counted labels revise the input, it holds only that revision, and the training restarts.
    """

    async def run_steps(self) -> None:
        await self._claim_own_index(needs_replica=True)
        await self._scheduler.serve_shards(self._serve_shard)
        if self._can_exit_early():
            raise RunComplete
        with self._worker.timeline.record_span(self._index, "read manifest"):
            await self._wait_for_commit(self._read_manifest())

    async def _serve_shard(self, run_task: TaskRunner) -> None:
        await run_task(Step.EVALUATION, self._evaluate_holdout)
        await run_task(Step.MANIFEST, self._commit_result)

    async def _evaluate_holdout(self, task: Task) -> None:
        def evaluate_shard(replica: WorkingSet, rows: "Iterable[RowBatch | SetAsideRows]") -> bytes:
            return self._create_evaluator().evaluate_shard(replica, rows)

        set_aside = iterate_set_aside(self._worker, self._stage, task.shard_index, self._history)
        payload, dropped = await self._consume_rows(task, evaluate_shard, set_aside)
        if name := self._worker.run.unconfirmed_log_name:  # The result was lost during a repair.
            raise InputUnavailableError(f"{name}: the file changed during the run")
        sections = [await self._add_summary(task, payload)]
        await self._operations.write_shard_output(task, sections, dropped.add_counts(Statistics()))

    async def _add_summary(self, task: Task, evaluation: Buffer) -> Buffer:
        """Add what `_compute_digest` needs of the shard's slice. A replica needs nothing."""
        return evaluation

    def _remove_summary(self, payload: Buffer) -> Buffer:
        return payload

    async def _commit_result(self, task: Task) -> None:
        operations = self._operations
        headers, sections = await operations.read_inputs(task)
        payloads = list(map(self._remove_summary, sections))
        skipped_row_count = operations.sum_complete_coverage(headers).statistics.skipped_row_count
        revision = self._parent.revision if self._parent else None
        if restart := await operations.compute_in_thread(
            task, lambda: self._find_revision(payloads)
        ):
            manifest = operations.create_manifest(0, revision=restart.add_join_counts(revision))
        else:
            result = await operations.compute_in_thread(
                task, lambda: self._create_evaluator().combine_shards(self._worker.model, payloads)
            )
            digest = await self._compute_digest(task, sections, result.intercept)
            evaluation = Evaluation(digest, skipped_row_count=skipped_row_count, **result._asdict())
            manifest = operations.create_manifest(
                skipped_row_count, history=self._history, evaluation=evaluation, revision=revision
            )
        await self._worker.wait_for_confirmation()
        await operations.write_manifest(manifest)

    def _find_revision(self, payloads: list[Buffer]) -> InputRevision | None:
        from scatterfit.models.evaluation.restart import find_revision  # Loads Numba.

        return find_revision(self._worker.run.get_inputs(self._stage).train, payloads)

    async def _compute_digest(
        self, task: Task, payloads: list[Buffer], intercept: InterceptFit | None
    ) -> str:
        from scatterfit.models.interface.composite import apply_intercept  # Loads Numba.

        return await self._operations.compute_on_replica(
            task, lambda replica: apply_intercept(replica, intercept).compute_digest()
        )

    def _create_evaluator(self) -> "Evaluator":
        from scatterfit.models.evaluation.final_evaluation import Evaluator  # Loads Numba.

        spec = self._worker.run.spec
        return Evaluator(spec.job.data, spec.job.training, spec.set_aside, self._history)
