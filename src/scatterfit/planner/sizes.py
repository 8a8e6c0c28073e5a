"""The payloads of a round and the memory of a worker, from the hash buckets that rows touch."""

import math
from dataclasses import dataclass
from functools import lru_cache

from scatterfit.core.grid import Grid
from scatterfit.data.order.plan import WINDOW_SIZE
from scatterfit.data.reader import CURSOR_CACHE_SIZE
from scatterfit.data.sources.content import READ_SIZE
from scatterfit.exchange.columns import MAX_PACKED_FRACTION
from scatterfit.models.interface.sizes import KEY_INDEX_SIZE, KEY_SIZE, ModelProfile
from scatterfit.planner.inputs import TABLE_MEMORY_FACTOR, DatasetProfile, InputProfile
from scatterfit.planner.steps import FleetModel
from scatterfit.worker.allocator import MAX_UNTRIMMED_GROWTH
from scatterfit.worker.budget import (
    WORKING_SET_CONCURRENCY,
    WORKING_SET_ROUND_COUNT,
    MemoryBudget,
    plan_read_ahead,
)
from scatterfit.worker.prefetch import PREFETCHED_ROUND_COUNT

RELATIVE_ERROR = 1.75
"""The typical root of a feature's summed squared errors, relative to the rarer label's rate."""
STREAM_DOWNLOAD_COUNT = 3
"""The one that is being decoded, the next one, and the first of the next range."""
SPARE_DOWNLOAD_COUNT = 2
"""A hedge, and the idle buffer of a finished download."""
UNBUFFERED_BATCH_BYTES = 2 * READ_SIZE
"""The batch that is being parsed, and the one that is being trained on."""
ROW_OVERHEAD_FACTOR = 1.1
"""Batches have spare capacity, and pin the heap pages that they share with free chunks."""
PARQUET_RUNTIME_BYTES = 85 * 2**20
"""pyarrow's libraries and the pages that it is decoding."""
KEY_LIST_SIZE = 12
"""A key of a working set is also in the undo log and in the next request."""
KEY_INDEX_COUNT = 2
"""The index of the working set, and that of the next round's keys."""
FILE_BYTES = 1000
"""A file's entry in the spec, as stored and decoded, and its range in the plan."""
EXPRESSION_RUNTIME_BYTES = 64 * 2**20
"""DuckDB's library and its database."""


@dataclass(frozen=True)
class Payloads:
    """The sizes of one round. All counts but the first two are numbers of hash buckets."""

    task_row_count: float
    task_value_count: float
    touched_count: float
    """Those of one shard."""
    reported_count: float
    summed_count: float
    """Those that a shard group reports."""
    united_count: float
    """Those that a shard group touches."""
    changed_count: float
    contribution_bytes: float
    partial_sum_bytes: float
    """All partial sums of a shard group, or 0 with one level."""
    delta_bytes: float
    """All deltas."""
    version_bytes: float
    """All slices, with their deltas."""
    trained_fraction: float
    """The share of the hash buckets that a checkpoint stores, on average. Others are initial."""
    response_size: float
    """The mean bytes of a key in a response, which also omits initial rows."""
    has_working_sets: bool
    """If so, contributions and partial sums include the next round's keys."""
    last_state_fraction: float
    """The share of `state_bytes` that the last checkpoint has."""

    @property
    def state_bytes(self) -> float:
        return self.version_bytes - self.delta_bytes


def _count_hash_buckets(model: ModelProfile, feature_count: float) -> float:
    return -model.hash_bucket_count * math.expm1(-feature_count / model.hash_bucket_count)


def count_holdout_hash_buckets(
    model: ModelProfile, inputs: InputProfile, shard_count: int
) -> float:
    """Return those that one shard of a separate holdout touches, or 0 if its skew is unknown."""
    if inputs.holdout_skew is None:
        return 0.0
    row_count = inputs.holdout.row_count / shard_count
    return _count_hash_buckets(model, inputs.holdout_skew.estimate_feature_count(row_count))


@lru_cache(maxsize=64)
def estimate_payloads(
    model: ModelProfile,
    inputs: InputProfile,
    grid: Grid,
    fraction: float,
    has_working_sets: bool = False,
    is_warm: bool = False,
) -> Payloads:
    """Return the sizes of a round that trains on `fraction` of the input."""
    row_count = inputs.train.row_count
    hash_bucket_count = model.hash_bucket_count
    encoding = model.encoding
    task_row_count = fraction * row_count / grid.shard_count

    def count_hash_buckets(row_count: float, probability: float = 1.0) -> float:
        feature_count = probability * inputs.skew.estimate_feature_count(row_count)
        return _count_hash_buckets(model, feature_count)

    probability = 1.0
    if encoding.is_quantized and encoding.sampling_threshold:
        rate = inputs.summary.positive_rate
        error = min(rate, 1 - rate) * RELATIVE_ERROR
        probability = -math.expm1(-error / encoding.sampling_threshold)
    reported_count = count_hash_buckets(task_row_count, probability)
    summed_count = count_hash_buckets(task_row_count * len(grid.shard_groups[0]), probability)
    changed_count = count_hash_buckets(fraction * row_count)
    if model.has_sparse_merge:
        changed_count = count_hash_buckets(fraction * row_count, probability)
    elif encoding.is_quantized:  # A residual keeps a hash bucket in the deltas of later rounds.
        changed_count = min(
            count_hash_buckets(row_count / 2), encoding.delta_row_fraction * hash_bucket_count
        )
    delta_bytes = changed_count * model.delta_size + model.dense_bytes
    touched_count = count_hash_buckets(task_row_count)
    united_count = count_hash_buckets(task_row_count * len(grid.shard_groups[0]))
    key_size = KEY_SIZE * has_working_sets
    sum_bytes = summed_count * model.update_size + united_count * key_size + model.dense_bytes
    trained_fraction = 1.0
    response_size = model.response_size
    if model.has_working_sets and not is_warm:
        trained_fraction = count_hash_buckets(row_count / 2, probability) / hash_bucket_count
        new_count = count_hash_buckets(row_count / 2 + task_row_count, probability)
        new_count -= trained_fraction * hash_bucket_count
        response_size -= (response_size - KEY_SIZE) * min(new_count / reported_count, 1)
    return Payloads(
        trained_fraction=trained_fraction,
        last_state_fraction=(
            model.stored_value_size / model.version_size if model.has_sparse_merge else 1.0
        ),
        response_size=response_size,
        task_row_count=task_row_count,
        task_value_count=task_row_count * inputs.summary.mean_value_count,
        touched_count=touched_count,
        united_count=united_count,
        reported_count=reported_count,
        summed_count=summed_count,
        changed_count=changed_count,
        contribution_bytes=reported_count * model.update_size
        + touched_count * key_size
        + model.dense_bytes,
        partial_sum_bytes=sum_bytes * grid.is_two_level,
        has_working_sets=has_working_sets,
        delta_bytes=delta_bytes,
        version_bytes=hash_bucket_count * model.version_size + 2 * model.dense_bytes + delta_bytes,
    )


def _estimate_cursor_bytes(train: DatasetProfile, shard_count: int) -> float:
    """Return the decoded footers and large pages of a worker that serves `shard_count` shards."""
    task_bytes = train.stream_count * train.decoded_size
    cached_bytes = min((shard_count - 1) * task_bytes, CURSOR_CACHE_SIZE + task_bytes)
    # Each stream also has the cursor of its next range, and decoding a footer takes as much again.
    opening_bytes = (train.stream_count + 1) * (train.decoded_size - train.window_size)
    return task_bytes + opening_bytes + (not train.is_resident) * cached_bytes


def estimate_slice_bytes(
    model: ModelProfile, payloads: Payloads, fleet: FleetModel, budget: MemoryBudget
) -> float:
    """A merge overwrites its slice, unless it copies it. A checkpoint packs it."""
    count = fleet.worker_shard_count
    concurrent_count = min(count, budget.merge_count)
    copied_fraction = float(model.has_copying_merge)
    if payloads.has_working_sets:  # The last checkpoint has at most twice the mean size.
        copied_fraction = min(MAX_PACKED_FRACTION, 2 * payloads.trained_fraction)
    slice_count = min(count, budget.cached_count + concurrent_count)
    return (
        payloads.state_bytes
        / fleet.shard_count
        * (slice_count + concurrent_count * copied_fraction)
    )


def estimate_module_copy_bytes(
    model: ModelProfile, fleet: FleetModel, budget: MemoryBudget, is_warm: bool
) -> float:
    """Return what a user's module needs beyond a `dcn` of its size.

    A merge copies its parameters behind a header. From scratch, the first delta has them all, so
    the merge copies them once more, and each replica downloads the whole table.
    """
    merged_fraction = min(fleet.worker_shard_count, budget.merge_count) / fleet.shard_count
    copy_count = merged_fraction if is_warm else 1 + 2 * merged_fraction
    return copy_count * model.hash_bucket_count * model.stored_value_size


def _estimate_working_set_bytes(model: ModelProfile, payloads: Payloads, shard_count: int) -> float:
    """Return the working set and the payloads of a worker that serves `shard_count` shards."""
    task_bytes = payloads.touched_count * model.response_size + payloads.contribution_bytes
    copy_count = 1 + min(shard_count, WORKING_SET_CONCURRENCY)
    key_size = model.resident_size + model.touched_size + KEY_LIST_SIZE
    index_bytes = KEY_INDEX_COUNT * KEY_INDEX_SIZE * model.hash_bucket_count
    return index_bytes + key_size * payloads.touched_count + copy_count * task_bytes


def estimate_peak_bytes(
    model: ModelProfile,
    train: DatasetProfile,
    payloads: Payloads,
    fleet: FleetModel,
    budget: MemoryBudget,
    round_fractions: list[float],
) -> float:
    """Return the peak resident size of a worker, given the `payloads` of the largest round."""
    count = fleet.worker_shard_count
    concurrent_count = min(count, budget.merge_count)
    held_count = (
        WORKING_SET_ROUND_COUNT if payloads.has_working_sets else 1 + PREFETCHED_ROUND_COUNT
    )
    planned_fraction = sum(sorted(round_fractions)[-held_count:])
    planned_share = planned_fraction * count / fleet.shard_count
    parsed_bytes = train.row_count * train.record_size
    retained_bytes = min(budget.retained_bytes, count * payloads.task_row_count * train.record_size)
    row_bytes = min(planned_share * parsed_bytes, budget.prefetch_bytes + retained_bytes)
    # Rows are decoded before they are sampled, and the measured peak hardly falls with the rate.
    row_bytes = max(row_bytes, min(planned_share * train.unsampled_bytes, budget.prefetch_bytes))
    row_bytes *= ROW_OVERHEAD_FACTOR
    if train.is_resident:
        # Loading holds the batches and their concatenation.
        row_bytes += 2 * max(parsed_bytes, train.unsampled_bytes)
    else:
        stream_bytes = train.stream_count * STREAM_DOWNLOAD_COUNT * train.download_size
        spare_bytes = SPARE_DOWNLOAD_COUNT * train.download_size + UNBUFFERED_BATCH_BYTES
        download_bytes = min(stream_bytes + spare_bytes, 2 * train.read_bytes)
        if payloads.has_working_sets and count == 1:
            task_share = max(round_fractions) / fleet.shard_count
            task_sizes = task_share * parsed_bytes, task_share * train.read_bytes
            download_bytes = max(download_bytes, plan_read_ahead(budget, *task_sizes).peak_bytes)
        row_bytes += download_bytes
        if train.unit_fraction:
            cached_bytes = min(stream_bytes, train.stream_count * train.max_file_size)
            row_bytes += min((count - 1) * cached_bytes, CURSOR_CACHE_SIZE, train.read_bytes)
        row_bytes += (train.stream_count > 1) * 3 * WINDOW_SIZE
    row_bytes += _estimate_cursor_bytes(train, count)
    round_bytes = row_bytes + 4 * model.dense_bytes
    round_bytes += estimate_slice_bytes(model, payloads, fleet, budget)
    if payloads.has_working_sets:
        round_bytes += _estimate_working_set_bytes(model, payloads, count)
    else:
        training_bytes = payloads.touched_count * model.touched_size + payloads.contribution_bytes
        merge_bytes = concurrent_count * payloads.contribution_bytes + payloads.delta_bytes
        round_bytes += model.hash_bucket_count * model.resident_size
        round_bytes += max(training_bytes, merge_bytes)
    runtime_bytes = model.runtime_bytes + train.uses_arrow * PARQUET_RUNTIME_BYTES
    runtime_bytes += train.has_expressions * EXPRESSION_RUNTIME_BYTES + MAX_UNTRIMMED_GROWTH
    runtime_bytes += round(TABLE_MEMORY_FACTOR * train.table_bytes)
    return runtime_bytes + train.file_count * FILE_BYTES + round_bytes
