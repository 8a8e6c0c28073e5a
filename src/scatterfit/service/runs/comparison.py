"""Scores a candidate and the incumbent on the same rows of the candidate's holdout."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import msgspec
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.job import Job
from scatterfit.core.concurrency import ThreadBridge, map_concurrently
from scatterfit.core.model import Metrics
from scatterfit.core.rows import RowBatch
from scatterfit.data.comparison_rows import sample_same_rows
from scatterfit.errors import InvalidInputError
from scatterfit.models.family import get_row_options
from scatterfit.nightly.gate import Comparison
from scatterfit.protocol.inputs import Inputs, StoreInputStorage
from scatterfit.protocol.rows import StoreRowSource
from scatterfit.protocol.run import Run
from scatterfit.service.runs.export import load_final_replica
from scatterfit.service.runs.replicas import create_run_model

MAX_SAMPLE_BYTES = 256 << 20
"""About a million Criteo rows. A larger holdout is sampled in evenly spaced chunks."""
READ_THREAD_COUNT = 4
FEATURE_KEYS = (
    *("numeric_field_count", "categorical_field_count", "numeric", "categorical"),
    *("derived", "crosses", "features"),
)
"""The keys of `[data]` that decide the hashes of a row."""


async def compare_runs(candidate: Run, incumbent: Run) -> Comparison:
    """Score each model with its own features. Raises if the holdout cannot supply them."""
    if _has_same_features(candidate.spec.job, incumbent.spec.job):
        candidate_rows = incumbent_rows = await _read_holdout_sample(candidate)
    else:
        candidate_rows, incumbent_rows = await _parse_holdout_twice(candidate, incumbent.spec.job)
    return Comparison(
        await _evaluate_run(candidate, candidate_rows),
        await _evaluate_run(incumbent, incumbent_rows),
    )


def _has_same_features(job: Job, other: Job) -> bool:
    has_same_options = get_row_options(job.model) == get_row_options(other.model)
    return has_same_options and _get_feature_keys(job.data) == _get_feature_keys(other.data)


def _get_feature_keys(config: DataConfig) -> dict[str, Any]:
    """Leave out the profiles and the segments, which differ from night to night."""
    keys = {key: getattr(config, key) for key in FEATURE_KEYS}
    if config.features is not None:
        keys["features"] = replace(config.features, profiles=(), segments=())
    return keys


async def _parse_holdout_twice(run: Run, other_job: Job) -> list[list[RowBatch]]:
    """Return the same rows with the features of `run`, and with those of `other_job`."""
    holdout = msgspec.json.decode(run.spec.inputs, type=Inputs).holdout
    assert holdout is not None
    features = _get_feature_keys(other_job.data)
    # The filter and the weight are those of `run`, and may use its derived columns.
    features["derived"] = holdout.config.derived | other_job.data.derived
    features["optional_columns"] = holdout.config.optional_columns + other_job.data.optional_columns
    try:
        other_config = replace(holdout.config, **features, segments=())
    except ValueError as error:
        raise InvalidInputError(str(error)) from None
    feature_sets = [
        (holdout.config, holdout.options),
        (other_config, get_row_options(other_job.model)),
    ]
    with ThreadBridge() as bridge:
        storage = StoreInputStorage(run.client, run.keys, bridge)
        return await asyncio.to_thread(sample_same_rows, holdout, feature_sets, storage)


async def _read_holdout_sample(run: Run) -> list[RowBatch]:
    """Read rows as the workers did. Staged parts hold the features of `run` alone."""
    round_index = run.topology.result_round_index
    with ThreadPoolExecutor(READ_THREAD_COUNT) as executor:
        source = StoreRowSource(run, msgspec.json.decode(run.spec.inputs, type=Inputs), executor)
        source.set_staged((await run.get_commit(0)).manifest.staged)
        chunks = [
            chunk
            for shard_index in run.topology.shards
            for chunk in source.list_chunks(round_index, shard_index)
        ]
        stride = 1 + sum(chunk.size for chunk in chunks) // MAX_SAMPLE_BYTES
        batches = await map_concurrently(
            lambda chunk: source.read_chunk(round_index, chunk), chunks[::stride], READ_THREAD_COUNT
        )
    # The divergence check reads the candidate's training rows, which the incumbent need not fit.
    return [batch for batch in batches if not batch.is_divergence_check]


async def _evaluate_run(run: Run, batches: list[RowBatch]) -> Metrics:
    replica = await load_final_replica(run)
    return create_run_model(run).compute_metrics([replica.evaluate_shard(batches)])
