"""Saves and reads back the rows that a shard's training tasks have set aside."""

from collections.abc import AsyncIterator, Sequence
from functools import partial
from typing import TYPE_CHECKING

from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import gather
from scatterfit.core.schedule import is_pilot_round
from scatterfit.core.set_aside import MAX_TASK_SIZE
from scatterfit.core.statistics import Statistics
from scatterfit.protocol.set_aside import read_set_aside, write_set_aside
from scatterfit.protocol.spec import RunSpec
from scatterfit.protocol.stages import Stage
from scatterfit.worker.context import WorkerContext
from scatterfit.worker.prefetch import RowKey

if TYPE_CHECKING:
    from scatterfit.data.holdout.set_aside import RowSplitter, SetAsideRows

MAX_READ_COUNT = 32


def create_splitter(
    spec: RunSpec, shard_index: int, history: Sequence[Statistics]
) -> "RowSplitter":
    """Return the splitter of the task that follows the rounds of `history`."""
    from scatterfit.data.holdout.set_aside import RowSplitter  # Loads Numba.

    assert spec.set_aside is not None
    return RowSplitter(spec.set_aside, spec.job.data, shard_index, history)


async def save_set_aside(worker: WorkerContext, key: RowKey, payload: bytes) -> None:
    """Store `payload`, unless the evaluation round follows at once and finds it in memory."""
    own_shards = worker.get_shards(worker.claim_manager.own_index)
    stage = worker.run.topology.get_stage(key.round_index)
    if key.round_index == stage.rounds[-1] and list(own_shards) == [key.shard_index]:
        worker.last_set_aside[key] = payload
    elif key.round_index in _list_round_indices(worker.run.spec, stage, key.shard_index):
        await _upload_payload(worker, key, payload)


async def _upload_payload(worker: WorkerContext, key: RowKey, payload: Buffer) -> None:
    with worker.progress.mark_busy(), worker.progress.mark_uploading():
        await write_set_aside(worker.run, *key, payload)


async def iterate_set_aside(
    worker: WorkerContext, stage: Stage, shard_index: int, history: Sequence[Statistics]
) -> AsyncIterator["SetAsideRows"]:
    """Yield the rows of each round in order. The caller holds `worker.row_lock`."""
    from scatterfit.data.holdout.set_aside import decode_set_aside  # Loads Numba.

    if (plan := worker.run.spec.set_aside) is None:
        return
    round_indices = _list_round_indices(worker.run.spec, stage, shard_index)
    read_count = min(max(MAX_TASK_SIZE // plan.task_size, 1), MAX_READ_COUNT)
    for start in range(0, len(round_indices), read_count):
        indices = round_indices[start : start + read_count]
        payloads = await gather(_get_payload(worker, RowKey(i, shard_index)) for i in indices)
        for index, payload in zip(indices, payloads, strict=True):
            key = RowKey(index, shard_index)
            earlier_history = history[: stage.get_schedule_index(index) - 1]
            yield decode_set_aside(payload or await _recompute_rows(worker, key, earlier_history))


def _list_round_indices(spec: RunSpec, stage: Stage, shard_index: int) -> range:
    """Return the rounds in which a shard sets rows aside. Only shard 0 has any in a pilot round."""
    assert spec.set_aside is not None
    has_first_rows = shard_index == 0 or not is_pilot_round(spec.job.training, 1)
    start = stage.base_round_index + 1
    return range(start if has_first_rows else start + 1, start + spec.set_aside.round_count)


async def _get_payload(worker: WorkerContext, key: RowKey) -> Buffer | None:
    return worker.last_set_aside.get(key) or await read_set_aside(worker.run, *key)


async def _recompute_rows(
    worker: WorkerContext, key: RowKey, history: Sequence[Statistics]
) -> Buffer:
    """Read a task's input again. Storing the result saves a successor that work."""
    splitter = create_splitter(worker.run.spec, key.shard_index, history)
    try:
        async for batch in worker.prefetcher.iterate_batches(key):
            await worker.runtime.run_blocking(partial(splitter.split_batch, batch))
            worker.progress.record_advance()
    finally:
        worker.prefetcher.release(key)
    payload = await worker.runtime.run_blocking(splitter.encode_rows)
    await _upload_payload(worker, key, payload)
    return payload
