"""The stage of the label join: its shards, and its predicted time, requests and memory."""

import math

from scatterfit.config.job import ResolvedWorkers
from scatterfit.data.join.spec import MAX_TASK_SIZE, LabelJoin
from scatterfit.protocol.stages import StageKind, StageSpec
from scatterfit.protocol.topology import Step as TaskStep

TASK_BYTES_PER_MEMORY_MB = 152_000
"""A worker of 1,769 MB gets tasks of `MAX_TASK_SIZE`."""
MIN_TASK_SIZE = 4 << 20
"""Further workers get no shard, because their requests would cost more than they save."""
SLOT_MARGIN = 1.05
"""A slot that is too small doubles the requests, which costs as much as 30% more bytes."""
REPLY_SIZE_PER_EVENT = 8
REPLY_SIZE_PER_ROW = 0.2
"""Assumes 2.5% duplicates."""


def plan_join_stage(join: LabelJoin, workers: ResolvedWorkers) -> StageSpec:
    """Give each worker equally many shards. No result depends on their number."""
    max_task_size = min(MAX_TASK_SIZE, TASK_BYTES_PER_MEMORY_MB * workers.memory_mb)
    count = workers.count * math.ceil(join.choose_shard_count(max_task_size) / workers.count)
    count = min(count, 1 + int(join.exchange_size // MIN_TASK_SIZE))
    reply_size = REPLY_SIZE_PER_ROW * join.rows.row_count
    reply_size += REPLY_SIZE_PER_EVENT * sum(stream.row_count for stream in join.events.values())
    sizes = {TaskStep.KEYS: SLOT_MARGIN * join.exchange_size, TaskStep.REPLIES: reply_size}
    output_sizes = {step: math.ceil(size / count) for step, size in sizes.items()}
    return StageSpec(StageKind.KEYED_EXCHANGE, shard_count=count, output_sizes=output_sizes)
