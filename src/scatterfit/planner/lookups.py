"""The stage that exchanges large lookup tables: its shards, blocks, time, requests and memory.

The constants are fitted to single tasks of the wide job. See journal/lookup-tables.md.
"""

import dataclasses
import math
from collections.abc import Mapping
from typing import NamedTuple

from msgspec.structs import replace

from scatterfit.config.job import ResolvedJob, ResolvedWorkers
from scatterfit.core.grid import Grid, create_grid
from scatterfit.core.negative_sampling import estimate_trained_fraction
from scatterfit.planner.environment import Environment
from scatterfit.planner.inputs import (
    JOINED_SECONDS_PER_ROW,
    DatasetProfile,
    InputProfile,
    count_file_gets,
)
from scatterfit.planner.join import (
    FILE_SECONDS,
    MIN_TASK_SIZE_LIMIT,
    PARQUET_SECONDS_PER_BYTE,
    SCAN_BYTES,
    SCAN_THREAD_COUNT,
    TEXT_SECONDS_PER_BYTE,
    JoinPrediction,
    list_read_steps,
    predict_phases,
)
from scatterfit.planner.rows import count_heartbeats
from scatterfit.planner.sizes import PARQUET_RUNTIME_BYTES
from scatterfit.planner.steps import REQUEST_SECONDS, FleetModel, Step
from scatterfit.preparation.keyed_exchange import MAX_TASK_INPUT_SIZE
from scatterfit.preparation.lookups.spec import THREAD_COUNT, LookupInput
from scatterfit.protocol.control import Fleet
from scatterfit.protocol.phases import MAX_LAST_PHASE_WORKER_COUNT
from scatterfit.protocol.stages import LOOKUP_EXCHANGE, StageKind, StageSpec
from scatterfit.protocol.topology import MAX_DIRECT_KEY_SHARD_COUNT
from scatterfit.protocol.topology import Step as TaskStep
from scatterfit.worker.rounds.large_tasks import TASK_MEMORY_FACTOR, get_max_task_size

STEP_NAME = LOOKUP_EXCHANGE
MIN_TASK_SIZE = 16 << 20
"""Further workers get no shard, because their messages would cost more than they save."""
MAX_SHARD_COUNT = 4096
MAX_BLOCK_COUNTS = (40, 16)
"""Of one source in the training rows and in the holdout. A request has a bit for each."""
BLOCKS_PER_TASK = 2
"""A training task also downloads the parts of its first and last block that it does not need."""
MAX_BLOCK_SIZE = 48 << 20
"""Decoded."""
HELD_BLOCK_COUNT = 4
SIZE_MARGIN = 1.15

REQUEST_SIZE = 14
REPLY_OVERHEAD_SIZE = 4
"""What a hash, a time and a mask take beyond the key and the time of a table row."""
MESSAGE_SIZE_PER_COLUMN = 160
VERSIONS_PER_REQUEST = 1.05
REQUEST_MEMORY_SIZE = 48
MERGED_REQUEST_MEMORY_SIZE = 190
TABLE_COPY_COUNT = 2.0
MESSAGE_COPY_COUNT = 2.5
"""Of each message that is being encoded or decoded, which matters only with few shards."""
REPLY_COPY_COUNT = 1.6

KEY_SECONDS_PER_ROW = 30e-9
"""For each table and each row of the logs."""
REQUEST_SECONDS_PER_ROW = 350e-9
"""For each table and each selected row."""
REPLY_SECONDS_PER_ROW = 600e-9
"""For an owner to search and gather a requested key, which mostly waits for cache misses."""
ENCODING_SECONDS_PER_BYTE = 3e-9
DECODING_SECONDS_PER_BYTE = 1.5e-9
"""Per decoded byte, with the gather or the concatenation around it."""
MESSAGE_SECONDS_PER_COLUMN = 50e-6


class LookupWork(NamedTuple):
    """What the stage of one job has to do, whatever its fleet."""

    tables: Mapping[str, LookupInput]
    datasets: tuple[DatasetProfile, ...]
    row_counts: tuple[float, ...]
    """The rows of each dataset that are looked up."""
    task_counts: tuple[int, ...]
    """The tasks that read each dataset once."""
    is_joined: bool


def describe_work(job: ResolvedJob, inputs: InputProfile) -> LookupWork:
    training = job.training
    fraction = 1.0
    if inputs.samples_lookups:
        fraction -= (
            1 - estimate_trained_fraction(training, inputs.summary)
        ) ** training.epoch_count
        fraction = min(1.0, fraction + (job.data.holdout_fraction or 0))
    count = 1 + bool(inputs.holdout.file_count)
    task_count = training.shard_count * max(1, training.round_count // training.epoch_count)
    return LookupWork(
        inputs.exchanged_tables,
        (inputs.train, inputs.holdout)[:count],
        (fraction * inputs.train.row_count, inputs.holdout.row_count)[:count],
        (task_count, training.shard_count)[:count],
        is_joined=inputs.join is not None and fraction < 1,
    )


class _Subset(NamedTuple):
    """The versions of one table that some rows need."""

    row_count: float
    encoded_size: float
    decoded_size: float


def _estimate_subsets(work: LookupWork, row_count: float) -> list[_Subset]:
    subsets = []
    for table in work.tables.values():
        count = table.demand.estimate_key_count(row_count) if table.demand else row_count
        # A key that the table lacks gets a row too.
        count = min(count * VERSIONS_PER_REQUEST ** bool(table.time_kind), 2 * table.row_count)
        share = count / max(1, table.row_count)
        encoded_size = share * table.exchange_size + count * REPLY_OVERHEAD_SIZE
        subsets.append(_Subset(count, encoded_size, share * table.decoded_size))
    return subsets


def _sum_subsets(subsets: list[_Subset]) -> _Subset:
    return _Subset(*map(sum, zip(*subsets, strict=True)))


class _Sizes(NamedTuple):
    """Those of one shard."""

    block_counts: tuple[int, ...]
    record_size: float
    replies: _Subset
    answer: _Subset
    memory_size: float
    """Of the largest task."""


def _estimate_sizes(work: LookupWork, shard_count: int) -> _Sizes:
    column_count = sum(len(table.column_names) + 6 for table in work.tables.values())
    message_size = shard_count * column_count * MESSAGE_SIZE_PER_COLUMN
    subsets = _estimate_subsets(work, sum(work.row_counts) / shard_count)
    replies = _sum_subsets(subsets)
    replies = replies._replace(encoded_size=replies.encoded_size + message_size)
    block_counts = []
    blocks: list[_Subset] = []
    for rows, task_count, max_count in zip(
        work.row_counts, work.task_counts, MAX_BLOCK_COUNTS, strict=False
    ):
        size = _sum_subsets(_estimate_subsets(work, rows / shard_count)).decoded_size
        count = max(BLOCKS_PER_TASK * task_count / shard_count, 2 * size / MAX_BLOCK_SIZE)
        block_counts.append(count := min(math.ceil(count), max_count))
        blocks += count * _estimate_subsets(work, rows / shard_count / count)
    answer = _sum_subsets(blocks)
    record_size = sum(table.exchange_size for table in work.tables.values()) / shard_count
    record_size += REQUEST_SIZE * replies.row_count + message_size
    copy_count = TABLE_COPY_COUNT + MESSAGE_COPY_COUNT * min(1, THREAD_COUNT / shard_count)
    table_size = copy_count * max(t.decoded_size for t in work.tables.values()) / shard_count
    request_size = REQUEST_MEMORY_SIZE * replies.row_count
    request_size += MERGED_REQUEST_MEMORY_SIZE * max(subset.row_count for subset in subsets)
    reply_size = REPLY_COPY_COUNT * max(subset.decoded_size for subset in subsets)
    memory_size = max(
        record_size + max(table_size, request_size),
        record_size + table_size + replies.encoded_size,
        replies.encoded_size + reply_size + answer.encoded_size,
    )
    return _Sizes(tuple(block_counts), record_size, replies, answer, SIZE_MARGIN * memory_size)


def count_min_shards(work: LookupWork, memory_mb: int) -> int:
    """Return the fewest shards whose tasks fit into a worker."""
    max_size = TASK_MEMORY_FACTOR * max(get_max_task_size(memory_mb), MIN_TASK_SIZE_LIMIT)
    count = 1
    while count < MAX_SHARD_COUNT:
        sizes = _estimate_sizes(work, count)
        input_size = max(sizes.record_size, sizes.replies.encoded_size)
        if sizes.memory_size <= max_size and input_size <= MAX_TASK_INPUT_SIZE / 2:
            break
        count = min(math.ceil(1.05 * count), MAX_SHARD_COUNT)
    return count


def plan_lookup_stage(
    work: LookupWork, workers: ResolvedWorkers, has_own_fleet: bool = False
) -> StageSpec:
    """Give each worker equally many shards. No result depends on their number."""
    min_count = count_min_shards(work, workers.memory_mb)
    count = workers.count * math.ceil(min_count / workers.count)
    scanned_size = sum(size for size, _ in _list_scans(work, 1))
    useful_count = 1 + int((scanned_size + _estimate_sizes(work, 1).memory_size) // MIN_TASK_SIZE)
    count = max(min_count, min(count, useful_count))
    sizes = _estimate_sizes(work, count)
    stage = StageSpec(
        StageKind.KEYED_EXCHANGE,
        shard_count=count,
        output_sizes={
            TaskStep.KEYS: math.ceil(sizes.record_size),
            TaskStep.REPLIES: math.ceil(sizes.replies.encoded_size),
        },
        exchange_name=LOOKUP_EXCHANGE,
        block_counts=sizes.block_counts,
        task_size=math.ceil(sizes.memory_size / TASK_MEMORY_FACTOR),
    )
    if not has_own_fleet:
        return stage
    worker_count = min(workers.count, count)
    has_phases = worker_count > MAX_LAST_PHASE_WORKER_COUNT
    return replace(
        stage, worker_count=worker_count, memory_mb=workers.memory_mb, has_phases=has_phases
    )


def predict_lookups(
    work: LookupWork, stage: StageSpec, limits: Fleet, environment: Environment
) -> JoinPrediction:
    """Like `predict_join`."""
    count = stage.shard_count or 1
    key_grid, grid = create_grid(count, MAX_DIRECT_KEY_SHARD_COUNT), create_grid(count, count)
    limits = replace(limits, worker_count=min(count, limits.worker_count))
    sizes = _estimate_sizes(work, count)
    table_size = sum(table.decoded_size for table in work.tables.values()) / count
    column_count = sum(len(table.column_names) + 6 for table in work.tables.values())
    message_seconds = count * column_count * MESSAGE_SECONDS_PER_COLUMN

    def estimate_coding(decoded_size: float, encoded_size: float) -> float:
        seconds = DECODING_SECONDS_PER_BYTE * decoded_size + message_seconds
        return seconds + ENCODING_SECONDS_PER_BYTE * encoded_size

    source_seconds = estimate_coding(table_size, table_size)
    owner_seconds = estimate_coding(table_size, sizes.replies.decoded_size) + message_seconds
    owner_seconds += REPLY_SECONDS_PER_ROW * sizes.replies.row_count
    answer_seconds = estimate_coding(sizes.replies.decoded_size, sizes.answer.decoded_size)

    def list_source_steps(fleet: FleetModel) -> list[Step]:
        scan = _estimate_scan(fleet, work, source_seconds)
        task_seconds = scan.seconds / fleet.worker_shard_count
        return [scan, fleet.estimate_write(STEP_NAME, count, sizes.record_size, task_seconds)]

    def list_steps(
        fleet: FleetModel, grid: Grid, size: float, seconds: float, output: float
    ) -> list[Step]:
        return [
            *list_read_steps(fleet, grid, size, True),
            fleet.estimate_computation(STEP_NAME, fleet.worker_shard_count * seconds, THREAD_COUNT),
            fleet.estimate_write(STEP_NAME, count, output),
        ]

    reply_size, answer_size = sizes.replies.encoded_size, sizes.answer.encoded_size
    phases = [
        list_source_steps,
        lambda fleet: list_steps(fleet, key_grid, sizes.record_size, owner_seconds, reply_size),
        lambda fleet: list_steps(fleet, grid, reply_size, answer_seconds, answer_size),
    ]
    steps, unbilled_seconds = predict_phases(phases, stage, limits, environment)
    fleet = FleetModel(environment, limits, grid)
    steps += [fleet.estimate_read(STEP_NAME, 1, count, 0), fleet.estimate_write(STEP_NAME, 1, 0)]
    scan = steps[0]
    capacity = max(1, get_max_task_size(limits.memory_mb) // max(1, stage.task_size))
    held_count = min(capacity, fleet.worker_shard_count + 1, 3)
    scan_bytes = min(SCAN_BYTES, 2 * scan.downloaded_bytes)
    return JoinPrediction(
        tuple(step._replace(name=STEP_NAME) for step in steps),
        limits.worker_count * scan.cpu_seconds + count * (owner_seconds + answer_seconds),
        PARQUET_RUNTIME_BYTES + held_count * sizes.memory_size / SIZE_MARGIN + scan_bytes,
        scan.seconds / fleet.worker_shard_count + fleet.estimate_transfer_time(sizes.record_size),
        unbilled_seconds,
        2 * stage.has_phases * limits.worker_count,
    )


def _list_scans(work: LookupWork, shard_count: int) -> list[tuple[float, Step]]:
    """Return the downloaded bytes of each input, and the CPU time and the requests to read it."""
    demand = next(iter(work.tables.values())).demand
    inputs = [(t.layout, t.size, len(t.files)) for t in work.tables.values()]
    inputs += ((demand.key_layout, d.stored_bytes, d.file_count) for d in work.datasets if demand)
    scans = []
    for layout, stored_size, file_count in inputs:
        opened_count = file_count + shard_count - 1
        size = stored_size + (shard_count - 1) * layout.unit_size / (1 + layout.is_streamed)
        size *= layout.read_fraction
        byte_seconds = TEXT_SECONDS_PER_BYTE if layout.is_streamed else PARQUET_SECONDS_PER_BYTE
        seconds = opened_count * FILE_SECONDS + size * layout.expansion * byte_seconds
        get_count = opened_count * count_file_gets(layout, stored_size // max(1, opened_count))
        scans.append((size, Step(STEP_NAME, 0.0, seconds, get_count=get_count)))
    return scans


def _estimate_scan(fleet: FleetModel, work: LookupWork, source_seconds: float) -> Step:
    count = fleet.shard_count
    scans = _list_scans(work, count)
    size = sum(size for size, _ in scans)
    get_count = sum(step.get_count for _, step in scans)
    cpu_seconds = sum(step.cpu_seconds for _, step in scans) + count * source_seconds
    cpu_seconds += size * fleet.byte_seconds + get_count * REQUEST_SECONDS
    for dataset, row_count in zip(work.datasets, work.row_counts, strict=True):
        row_seconds = len(work.tables) * KEY_SECONDS_PER_ROW
        row_seconds += work.is_joined * JOINED_SECONDS_PER_ROW
        cpu_seconds += dataset.row_count * row_seconds
        cpu_seconds += len(work.tables) * row_count * REQUEST_SECONDS_PER_ROW
    share = fleet.worker_shard_count / count
    seconds = max(
        fleet.estimate_cpu_time(share * cpu_seconds, SCAN_THREAD_COUNT),
        fleet.estimate_slowest_transfer_time(share * size),
    )
    seconds += 3 * fleet.worker_shard_count * fleet.environment.estimate_read_seconds()
    put_count = fleet.fleet.worker_count * count_heartbeats(seconds)
    return Step(STEP_NAME, seconds, share * cpu_seconds, share * size, get_count, put_count)


def add_block_reads(job: ResolvedJob, inputs: InputProfile) -> InputProfile:
    """Return `inputs` with the blocks that the training and the evaluation download and decode."""
    if not inputs.exchanged_tables:
        return inputs
    work = describe_work(job, inputs)
    profiles = []
    for dataset, row_count, task_count in zip(*work[1:4], strict=True):
        count = BLOCKS_PER_TASK * task_count
        size = _sum_subsets(_estimate_subsets(work, row_count / count)).decoded_size
        count *= math.ceil(size / MAX_BLOCK_SIZE) or 1
        block = _sum_subsets(_estimate_subsets(work, row_count / count))
        read_count = count + task_count * dataset.stream_count
        held_count = count if dataset.is_resident else dataset.stream_count * HELD_BLOCK_COUNT
        profiles.append(
            dataclasses.replace(
                dataset,
                read_bytes=dataset.read_bytes + read_count * block.encoded_size,
                get_count=dataset.get_count + 2 * read_count,
                parse_seconds=dataset.parse_seconds
                + read_count * block.decoded_size * DECODING_SECONDS_PER_BYTE,
                table_bytes=dataset.table_bytes + min(count, held_count) * block.decoded_size / 2,
            )
        )
    return dataclasses.replace(inputs, train=profiles[0], holdout=[*profiles, inputs.holdout][1])
