"""The memory and the bill of the gate. journal/gate-resources.md has the measurements."""

import math

from scatterfit.config.job import PlannedJob
from scatterfit.config.platform import WORKER_BYTES_PER_SECOND
from scatterfit.core.billing import RequestCounts, Usage
from scatterfit.models.interface.family import load_family
from scatterfit.models.interface.sizes import MB

MIN_MEMORY_MB = 3008
MAX_MEMORY_MB = 10_240
WORKING_MEMORY_MB = 1800
"""Beside the table: the libraries, a sample of rows for each model, and the slices in transfer."""
FIXED_SECONDS = 9.0
"""The cold start, and the requests that follow each other."""
SLOW_IMPORT_SECONDS = 4.0
TRANSFER_TIME_FACTOR = 1.5
"""The link is idle while a table is filled, hashed and scored."""
FIXED_REQUESTS = RequestCounts(put=35, get=450, list=130)
"""With 8 buckets and a long registry."""


def get_gate_memory_mb(job: PlannedJob, attempt_index: int = 0) -> int:
    """Return the function size. It doubles with each attempt, since the incumbent may be larger."""
    sizes = load_family(job.model).estimate_sizes(job.model, job.training)
    table_mb = math.ceil(sizes.hash_bucket_count * sizes.resident_size / MB)
    memory_mb = max(MIN_MEMORY_MB, job.workers.memory_mb, WORKING_MEMORY_MB + table_mb)
    return min(memory_mb << attempt_index, MAX_MEMORY_MB)


def predict_gate_seconds(job: PlannedJob, bucket_count: int) -> float:
    """Both models are loaded, and the copies are uploaded while the candidate is downloaded."""
    family = load_family(job.model)
    sizes = family.estimate_sizes(job.model, job.training)
    row_size = 2 * sizes.stored_value_size + min(2, bucket_count) * sizes.version_size
    transfer_seconds = sizes.hash_bucket_count * row_size / WORKER_BYTES_PER_SECOND
    import_count = 0 if family.has_fast_import else 1 + bool(job.model.builder)
    return (
        FIXED_SECONDS + TRANSFER_TIME_FACTOR * transfer_seconds + import_count * SLOW_IMPORT_SECONDS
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
    return Usage(
        requests,
        stored_bytes=copy_count * version_bytes,
        invocation_count=1,
        gb_seconds=seconds * (memory_mb or get_gate_memory_mb(job)) / 1024,
    )
