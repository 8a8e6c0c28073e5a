"""The memory and the bill of the gate. journal/gate-resources.md has the measurements."""

import math

from scatterfit.config.job import PlannedJob
from scatterfit.config.platform import WORKER_BYTES_PER_SECOND
from scatterfit.core.billing import RequestCounts, Usage
from scatterfit.models.interface.family import load_family
from scatterfit.models.interface.sizes import KEY_INDEX_SIZE, MB
from scatterfit.protocol.model_copies import MAX_LOCALLY_CHECKED_BYTES, MAX_TRANSFERRED_BYTES
from scatterfit.protocol.versions import SLICE_BYTES_PER_PARAMETER_BYTE

MIN_MEMORY_MB = 3008
MAX_MEMORY_MB = 10_240
WORKING_MEMORY_MB = 1800
"""Beside the table: the libraries, a sample of rows for each model, and the slices in transfer."""
FIXED_SECONDS = 9.0
"""The cold start, and the requests that follow each other."""
SLICE_CHECK_START_SECONDS = 2.0
SLOW_IMPORT_SECONDS = 4.0
TRANSFER_TIME_FACTOR = 1.5
"""The link is idle while a table is filled, hashed and scored."""
FIXED_REQUESTS = RequestCounts(put=35, get=450, list=130)
"""With 8 buckets and a long registry."""


def get_gate_memory_mb(job: PlannedJob, attempt_index: int = 0) -> int:
    """Return the function size. It doubles with each attempt, since the incumbent may be larger."""
    sizes = load_family(job.model).estimate_sizes(job.model, job.training)
    row_size: float = sizes.resident_size
    if sizes.has_working_sets:  # The key index, and one slice both packed and dense.
        row_size = KEY_INDEX_SIZE + 2 * sizes.stored_value_size / job.training.shard_count
    table_mb = math.ceil(sizes.hash_bucket_count * row_size / MB)
    memory_mb = max(MIN_MEMORY_MB, job.workers.memory_mb, WORKING_MEMORY_MB + table_mb)
    return min(memory_mb << attempt_index, MAX_MEMORY_MB)


def count_slice_checks(version_bytes: int, shard_count: int) -> int:
    """Return the number of invocations that check and copy the slices for the gate."""
    if version_bytes <= MAX_LOCALLY_CHECKED_BYTES:
        return 0
    return min(math.ceil(version_bytes / MAX_TRANSFERRED_BYTES), shard_count)


def _predict_slice_check_count(job: PlannedJob) -> int:
    sizes = load_family(job.model).estimate_sizes(job.model, job.training)
    size = SLICE_BYTES_PER_PARAMETER_BYTE * sizes.hash_bucket_count * sizes.stored_value_size
    return count_slice_checks(size, job.training.shard_count)


def _predict_copy_seconds(job: PlannedJob, bucket_count: int) -> float:
    """Return the time of each process that copies slices."""
    sizes = load_family(job.model).estimate_sizes(job.model, job.training)
    size = min(2, bucket_count) * sizes.hash_bucket_count * sizes.version_size
    seconds = TRANSFER_TIME_FACTOR * size / WORKER_BYTES_PER_SECOND
    count = _predict_slice_check_count(job)
    return SLICE_CHECK_START_SECONDS + seconds / count if count else seconds


def predict_gate_seconds(job: PlannedJob, bucket_count: int) -> float:
    """Both models are loaded, and then the candidate is copied."""
    family = load_family(job.model)
    sizes = family.estimate_sizes(job.model, job.training)
    row_size = 2 * sizes.stored_value_size
    transfer_seconds = sizes.hash_bucket_count * row_size / WORKER_BYTES_PER_SECOND
    import_count = 0 if family.has_fast_import else 1 + bool(job.model.builder)
    return (
        FIXED_SECONDS
        + _predict_copy_seconds(job, bucket_count)
        + TRANSFER_TIME_FACTOR * transfer_seconds
        + import_count * SLOW_IMPORT_SECONDS
    )


def predict_gate_usage(job: PlannedJob, bucket_count: int, memory_mb: int | None = None) -> Usage:
    """Return what one invocation of the gate is billed for, if it promotes the model.

    Its sample of the holdout is left out, since that costs little beside the training.
    """
    if job.registry is None:
        return Usage()
    sizes = load_family(job.model).estimate_sizes(job.model, job.training)
    version_bytes = sizes.hash_bucket_count * sizes.version_size
    copy_count = min(2, bucket_count)
    seconds = predict_gate_seconds(job, bucket_count)
    shard_count = job.training.shard_count
    requests = RequestCounts(
        put=FIXED_REQUESTS.put + copy_count * shard_count,
        get=FIXED_REQUESTS.get + (5 + copy_count) * shard_count,
        list=FIXED_REQUESTS.list,
    )
    check_count = _predict_slice_check_count(job)
    mb_seconds = check_count * _predict_copy_seconds(job, bucket_count) * job.workers.memory_mb
    mb_seconds += seconds * (memory_mb or get_gate_memory_mb(job))
    return Usage(
        requests,
        stored_bytes=copy_count * version_bytes,
        invocation_count=1 + check_count,
        gb_seconds=mb_seconds / 1024,
    )
