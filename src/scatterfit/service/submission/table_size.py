"""The default size of a hashed table for an input with many ids. See journal/large-tables.md."""

from msgspec.structs import replace

from scatterfit.config.job import Job
from scatterfit.data.dataset import Dataset
from scatterfit.models.interface.defaults import resolve_model
from scatterfit.models.interface.family import load_family

MIN_GROWN_HASH_BUCKET_COUNT = 25_000_000
"""With fewer ids, a table beyond the family's default gains too little for its cost."""
MAX_GROWN_HASH_BUCKET_COUNT = 125_000_000
MAX_GROWN_PARAMETER_COUNT = 1_000_000_000
MIN_SHARD_COUNT_OF_MAXIMUM = 32
"""A job that sets fewer shards gets a proportional part of both maxima."""


def add_table_size(job: Job, train: Dataset) -> Job:
    """Return `job` with one hash bucket per repeating id, if it has many and sets no size."""
    family = load_family(job.model)
    if job.model.parameter_count or not family.has_hashed_table or train.skew is None:
        return job
    id_count = train.skew.estimate_repeating_count(train.summary.row_count)
    if id_count < MIN_GROWN_HASH_BUCKET_COUNT:
        return job
    model, training = resolve_model(job.model, job.training, train.summary)
    default_count = model.parameter_count or 0
    width = default_count // family.estimate_sizes(model, training).hash_bucket_count
    limit = min(width * MAX_GROWN_HASH_BUCKET_COUNT, MAX_GROWN_PARAMETER_COUNT)
    if shard_count := job.training.shard_count:
        limit = min(limit, limit * shard_count // MIN_SHARD_COUNT_OF_MAXIMUM)
    count = max(default_count, min(width * int(round(id_count, -6)), limit))
    return replace(job, model=replace(job.model, parameter_count=count))
