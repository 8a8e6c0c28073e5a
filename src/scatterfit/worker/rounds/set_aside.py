"""Saves and reads back the rows that a shard's training tasks have set aside."""

from collections.abc import AsyncIterator, Sequence
from functools import partial
from typing import TYPE_CHECKING

import msgspec

from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import get_monotonic_time, map_concurrently
from scatterfit.core.schedule import is_pilot_round
from scatterfit.core.set_aside import MAX_TASK_SIZE, SetAsidePlan
from scatterfit.core.statistics import Statistics
from scatterfit.protocol.set_aside import read_set_aside, write_set_aside
from scatterfit.protocol.spec import RunSpec
from scatterfit.protocol.stages import Stage
from scatterfit.worker.context import WorkerContext
from scatterfit.worker.prefetch import RowKey

if TYPE_CHECKING:
    from scatterfit.data.holdout.set_aside import RowSplitter, SetAsideRows

MAX_READ_COUNT = 32
MAX_CACHED_SIZE = 96 << 20
"""If every task were as large as the largest one. The cache then holds under half of this."""
UPLOAD_INTERVAL_SECONDS = 15.0
"""After a death, the evaluation reads the shard's input of up to this time again."""
POSTPONED_AGE_FRACTION = 0.25
MIN_REMAINING_SECONDS = 120.0


def create_splitter(
    spec: RunSpec, shard_index: int, history: Sequence[Statistics]
) -> "RowSplitter":
    """Return the splitter of the task that follows the rounds of `history`."""
    from scatterfit.data.holdout.set_aside import RowSplitter  # Loads Numba.

    assert spec.set_aside is not None
    return RowSplitter(spec.set_aside, spec.job.data, shard_index, history)


async def save_set_aside(worker: WorkerContext, key: RowKey, payload: bytes) -> None:
    """Store `payload`, unless the evaluation or a later upload is likely to find it in memory."""
    spec = worker.run.spec
    round_index, shard_index = key
    stage = worker.run.topology.get_stage(round_index)
    if round_index not in _list_round_indices(spec, stage, shard_index):
        return
    cache = worker.set_aside_cache
    own_shards = worker.get_shards(worker.claim_manager.own_index)
    is_evaluated_next = round_index == stage.rounds[-1] and list(own_shards) == [shard_index]
    assert spec.set_aside is not None
    is_cached = is_evaluated_next or (
        shard_index in own_shards and fits_cache(spec.set_aside, len(own_shards))
    )
    if not is_cached:
        await _upload_payloads(worker, shard_index, {round_index: payload})
        return
    cache.add_payload(key, payload)
    if not is_evaluated_next and _is_upload_due(worker, shard_index):
        await _upload_payloads(worker, shard_index, cache.take_unstored(shard_index))


def fits_cache(plan: SetAsidePlan, shard_count: int) -> bool:
    """Return whether all rounds of that many shards set only a small sample aside."""
    size = plan.task_size * plan.round_count * shard_count
    return plan.sample_stride > 1 and size <= MAX_CACHED_SIZE


def _is_upload_due(worker: WorkerContext, shard_index: int) -> bool:
    """A young invocation may follow a fault, and one that will soon hand over postpones nothing."""
    if worker.runtime.get_remaining_seconds() < MIN_REMAINING_SECONDS:
        return True
    if not worker.claim_manager.is_staying():  # Its successor would have to read the rows again.
        return True
    interval_seconds = UPLOAD_INTERVAL_SECONDS
    if not worker.invocation.is_first_launch:  # The launch of a later fleet is no first one either.
        age_seconds = worker.timeline.get_elapsed_seconds()
        interval_seconds = min(interval_seconds, POSTPONED_AGE_FRACTION * age_seconds)
    upload_time = worker.set_aside_cache.upload_times.get(shard_index, worker.timeline.start_time)
    return get_monotonic_time() - upload_time >= interval_seconds


async def _upload_payloads(
    worker: WorkerContext, shard_index: int, payloads: dict[int, Buffer]
) -> None:
    """Store the payload of each round index, under the key of the last one."""
    data = msgspec.msgpack.encode(payloads)
    with worker.progress.mark_busy(), worker.progress.mark_uploading():
        if await write_set_aside(worker.run, max(payloads), shard_index, data):
            worker.storage_ledger.add_swept_object(len(data))


async def iterate_set_aside(
    worker: WorkerContext, stage: Stage, shard_index: int, history: Sequence[Statistics]
) -> AsyncIterator["SetAsideRows"]:
    """Yield the rows of each round in order. The caller holds `worker.row_lock`."""
    from scatterfit.data.holdout.set_aside import decode_set_aside  # Loads Numba.

    if (plan := worker.run.spec.set_aside) is None:
        return
    round_indices = _list_round_indices(worker.run.spec, stage, shard_index)
    read_count = min(max(MAX_TASK_SIZE // plan.task_size, 1), MAX_READ_COUNT)
    if fits_cache(plan, 1):  # A round's payload may be under any later key.
        read_count = plan.round_count
    for start in range(0, len(round_indices), read_count):
        indices = round_indices[start : start + read_count]
        payloads = await _read_payloads(worker, shard_index, indices)
        for index in indices:
            payload = payloads.pop(index, None)
            key = RowKey(index, shard_index)
            earlier_history = history[: stage.get_schedule_index(index) - 1]
            yield decode_set_aside(payload or await _recompute_rows(worker, key, earlier_history))


def _list_round_indices(spec: RunSpec, stage: Stage, shard_index: int) -> range:
    """Return the rounds in which a shard sets rows aside. Only shard 0 has any in a pilot round."""
    assert spec.set_aside is not None
    has_first_rows = shard_index == 0 or not is_pilot_round(spec.job.training, 1)
    start = stage.base_round_index + 1
    return range(start if has_first_rows else start + 1, start + spec.set_aside.round_count)


async def _read_payloads(
    worker: WorkerContext, shard_index: int, round_indices: range
) -> dict[int, Buffer]:
    """Return the payloads that are in memory, or intact under the keys of `round_indices`."""
    payloads = worker.set_aside_cache.get_payloads(shard_index)
    objects = await map_concurrently(
        lambda index: read_set_aside(worker.run, index, shard_index),
        [index for index in round_indices if index not in payloads],
        MAX_READ_COUNT,
    )
    for data in filter(None, objects):
        payloads |= msgspec.msgpack.decode(data, type=dict[int, memoryview])
    return payloads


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
    await _upload_payloads(worker, key.shard_index, {key.round_index: payload})
    return payload
