"""Scores a candidate and the incumbent on the same rows of the candidate's holdout."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from random import Random

import msgspec

from scatterfit.config.job import Job
from scatterfit.core.concurrency import ThreadBridge, gather, map_concurrently
from scatterfit.core.model import Metrics
from scatterfit.core.rows import RowBatch
from scatterfit.data.comparison_config import combine_configs, get_feature_keys
from scatterfit.data.comparison_rows import sample_same_rows
from scatterfit.errors import ObjectMissingError
from scatterfit.models.composite import get_intercept_learner
from scatterfit.models.family import get_row_options
from scatterfit.models.intercept import solve_holdout_offset
from scatterfit.models.logit_sums import sum_totals
from scatterfit.models.metrics import derive_metrics
from scatterfit.nightly.gate import Comparison
from scatterfit.protocol.inputs import Inputs, StoreInputStorage
from scatterfit.protocol.outcome import read_evaluation
from scatterfit.protocol.rows import StoreRowSource
from scatterfit.protocol.run import Run
from scatterfit.protocol.set_aside import read_set_aside
from scatterfit.service.runs.export import load_final_replica
from scatterfit.service.runs.replicas import create_run_model

MAX_SAMPLE_BYTES = 256 << 20
"""About a million Criteo rows. A larger holdout is sampled in evenly spaced chunks."""
READ_THREAD_COUNT = 4


async def compare_runs(candidate: Run, incumbent: Run) -> Comparison:
    """Score each model with its own features. Raises if the holdout cannot supply them."""
    if not _has_same_features(candidate.spec.job, incumbent.spec.job):
        candidate_rows, incumbent_rows = await _parse_holdout_twice(candidate, incumbent.spec.job)
    elif candidate.spec.job.data.holdout_fraction:
        candidate_rows = incumbent_rows = await _read_held_out_rows(candidate)
    else:
        candidate_rows = incumbent_rows = await _read_holdout_sample(candidate)
    candidate_metrics, candidate_loss = await _evaluate_run(candidate, candidate_rows)
    incumbent_metrics, incumbent_loss = await _evaluate_run(incumbent, incumbent_rows)
    loss_ratio = candidate_loss / incumbent_loss if candidate_loss and incumbent_loss else None
    return Comparison(candidate_metrics, incumbent_metrics, loss_ratio)


def _has_same_features(job: Job, other: Job) -> bool:
    has_same_options = get_row_options(job.model) == get_row_options(other.model)
    return has_same_options and get_feature_keys(job.data) == get_feature_keys(other.data)


async def _parse_holdout_twice(run: Run, other_job: Job) -> list[list[RowBatch]]:
    """Return the same rows with the features of `run`, and with those of `other_job`."""
    inputs = msgspec.json.decode(run.spec.inputs, type=Inputs)
    dataset = inputs.holdout or inputs.train
    if run.spec.job.data.holdout_fraction and run.spec.set_aside is None:
        raise ObjectMissingError(f"run {run.spec.run_id} has no stored rows of its holdout")
    feature_sets = [
        (dataset.config, dataset.options),
        (combine_configs(dataset.config, other_job.data), get_row_options(other_job.model)),
    ]
    with ThreadBridge() as bridge:
        storage = StoreInputStorage(run.client, run.keys, bridge)
        return await asyncio.to_thread(sample_same_rows, dataset, feature_sets, storage)


async def _read_held_out_rows(run: Run) -> list[RowBatch]:
    """Return the rows of `data.holdout_fraction` that a random subset of the tasks set aside."""
    from scatterfit.data.set_aside import decode_set_aside  # Loads Numba.

    round_count = run.spec.set_aside.round_count if run.spec.set_aside else 0
    tasks = list(product(range(1, round_count + 1), run.topology.shards))
    Random(0).shuffle(tasks)
    batches = []
    size = 0
    while tasks and size < MAX_SAMPLE_BYTES:
        payloads = await gather(read_set_aside(run, *task) for task in tasks[:READ_THREAD_COUNT])
        del tasks[:READ_THREAD_COUNT]
        for payload in filter(None, payloads):
            if (batch := decode_set_aside(payload).holdout) is not None:
                batches.append(batch)
                size += batch.hashes.nbytes + 4 * batch.list_value_count
    if not batches:
        raise ObjectMissingError(f"run {run.spec.run_id} has no stored rows of its holdout")
    return batches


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
        return await map_concurrently(
            lambda chunk: source.read_chunk(round_index, chunk), chunks[::stride], READ_THREAD_COUNT
        )


async def _evaluate_run(run: Run, batches: list[RowBatch]) -> tuple[Metrics, float | None]:
    """Return the final model's metrics, and its log loss at the best intercept if it has one."""
    replica = await load_final_replica(run)
    sums = [replica.evaluate_shard(batches)]
    if get_intercept_learner(replica) is None:
        return create_run_model(run).compute_metrics(sums), None
    totals = sum_totals(sums)
    intercept = (await read_evaluation(run)).intercept
    metrics = derive_metrics(totals.shift_logits(intercept.offset if intercept else 0))
    return metrics, derive_metrics(totals.shift_logits(solve_holdout_offset(totals))).log_loss
