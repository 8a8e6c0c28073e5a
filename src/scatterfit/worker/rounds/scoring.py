"""The only round of a scoring run. Its model is an export, so it has no replica."""

import asyncio
from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from typing import TYPE_CHECKING

import msgspec

from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import ThreadBridge
from scatterfit.core.metrics import Metrics
from scatterfit.core.rows import RowBatch
from scatterfit.core.statistics import Statistics
from scatterfit.data.dataset import describe_files
from scatterfit.errors import InvalidInputError, InvalidJobError, StoreError
from scatterfit.fleet.handover import EXIT_MARGIN_SECONDS
from scatterfit.protocol.inputs import StoreFileSource
from scatterfit.protocol.manifest import Evaluation
from scatterfit.protocol.output_owner import create_output_file, reserve_output
from scatterfit.protocol.scoring import (
    ROW_COUNT_KEY,
    SUCCESS_NAME,
    OutputIndex,
    format_part_name,
    list_foreign_names,
    list_output,
)
from scatterfit.protocol.topology import Step, Task
from scatterfit.protocol.visibility import wait_briefly
from scatterfit.worker.context import WorkerContext
from scatterfit.worker.exceptions import RoundCorrupted
from scatterfit.worker.rounds.evaluation import EvaluationRound
from scatterfit.worker.rounds.scheduler import TaskRunner
from scatterfit.worker.rounds.tasks import RowFunction

if TYPE_CHECKING:
    from scatterfit.models.serving.export import TrainedModel

MAX_EXIT_DELAY_SECONDS = 3.0

RowCounts = dict[str, int]
"""By the name of a part."""


class ScoringRound(EvaluationRound):
    """Each task creates its parts, and then an output that lists them.

    All attempts of a task give the same rows the same key, so a repetition adds no row.
    """

    def __init__(self, worker: WorkerContext) -> None:
        super().__init__(worker)
        assert worker.run.spec.scoring is not None
        self._scoring = worker.run.spec.scoring
        self._inputs = worker.run.get_inputs(self._stage)
        self._model: TrainedModel | None = None

    async def _load_parent_version(self) -> None:
        """The first task loads the export."""

    async def _serve_shard(self, run_task: TaskRunner) -> None:
        await run_task(Step.EVALUATION, self._score_shard)
        await run_task(Step.MANIFEST, self._commit_output)

    async def _score_shard(self, task: Task) -> None:
        async def get_function() -> RowFunction[RowBatch, RowCounts]:
            return partial(self._write_parts, bridge, task.shard_index)

        row_counts: RowCounts
        with ThreadBridge() as bridge:
            row_counts, _ = await self._operations.scan_rows(task, get_function)
        sections = [msgspec.json.encode(row_counts)]
        await self._operations.write_shard_output(task, sections, Statistics())

    def _write_parts(
        self, bridge: ThreadBridge, shard_index: int, batches: Iterable[RowBatch]
    ) -> RowCounts:
        from scatterfit.models.serving.score_parts import iterate_parts  # All three load Numba.
        from scatterfit.models.serving.stored_export import load_stored_export
        from scatterfit.models.serving.streamed_table import StreamedTable

        run, scoring = self._worker.run, self._scoring
        source = StoreFileSource(run.client, bridge, run.keys)
        files = self._inputs.model_files
        if self._model is None:
            self._model = load_stored_export(files[:1] if scoring.max_block_size else files, source)
        model = self._model
        batches = (batch for batch in batches if batch.row_count)
        if scoring.max_block_size:
            table = StreamedTable(model, files[1:], source)
            pairs = table.attach_models(batches, scoring.max_block_size)
        else:
            pairs = ((model, batch) for batch in batches)
        parts = iterate_parts(model.description, pairs, scoring.schema, scoring.part_row_count)
        row_counts: RowCounts = {}
        for content, row_count in parts:
            name = format_part_name(run.spec.run_id, shard_index, len(row_counts))
            bridge.run(self._create_file(name, content))
            row_counts[name] = row_count
            del content
        return row_counts

    async def _create_file(self, name: str, content: Buffer) -> None:
        with self._operations.record_work("write scores"), self._worker.progress.mark_uploading():
            # An exiting worker waits only for the tasks of its own scope.
            await asyncio.shield(self._worker.scope.start(self._finish_file(name, content)))

    async def _finish_file(self, name: str, content: Buffer) -> None:
        """The run may have ended during a pause, and only the writer can remove a late file."""
        run = self._worker.run
        write = asyncio.create_task(
            create_output_file(
                run.client, self._scoring, run.spec.run_id, name, content, run.keys.buckets[0]
            )
        )
        try:
            await asyncio.shield(write)
        except asyncio.CancelledError:
            remaining_seconds = self._worker.runtime.get_remaining_seconds() - EXIT_MARGIN_SECONDS
            with suppress(InvalidJobError, StoreError, TimeoutError):
                await asyncio.wait_for(write, min(MAX_EXIT_DELAY_SECONDS, remaining_seconds))
            raise

    async def _commit_output(self, task: Task) -> None:
        operations = self._operations
        headers, sections = await operations.read_inputs(task)
        operations.sum_complete_coverage(headers)
        shards = (msgspec.json.decode(section, type=RowCounts) for section in sections)
        files = {name: count for row_counts in shards for name, count in row_counts.items()}
        if not files:
            name = describe_files(self._inputs.train.files)
            raise InvalidInputError(f"{name}: the input is empty (no rows)")
        digest = self._scoring.model_digest
        index = OutputIndex(self._worker.run.spec.run_id, digest, sum(files.values()), files)
        if not await wait_briefly(lambda: self._find_all_parts(index)):
            raise RoundCorrupted(f"a part of {self._scoring.output} was deleted")
        await self._create_file(SUCCESS_NAME, msgspec.json.encode(index))
        result = Evaluation(digest, Metrics(), profile={ROW_COUNT_KEY: index.row_count})
        await operations.write_manifest(operations.create_manifest(0, evaluation=result))

    async def _find_all_parts(self, index: OutputIndex) -> OutputIndex | None:
        """Return `index` if the store has all its parts. Raises if it has any other file too."""
        client = self._worker.run.client
        objects = await list_output(client, self._scoring.prefix)
        await reserve_output(client, self._scoring, index.run_id)  # They may be a new owner's.
        if names := list_foreign_names(objects, index):
            raise InvalidJobError(
                f"{self._scoring.output} has {names[0]}, which this run did not write: delete it"
            )
        return index if index.files.keys() <= objects.keys() else None
