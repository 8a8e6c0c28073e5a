"""Scores a candidate and the incumbent on the same rows of the candidate's holdout."""

from concurrent.futures import ThreadPoolExecutor

import msgspec

from scatterfit.concurrency import map_concurrently
from scatterfit.data.interface import RowBatch
from scatterfit.models.interface import Metrics
from scatterfit.protocol.run import Run
from scatterfit.service.export import create_run_model, load_final_replica
from scatterfit.service.nightly.gate import Comparison
from scatterfit.service.nightly.warm_start import list_feature_differences
from scatterfit.worker.inputs import Inputs
from scatterfit.worker.rows import StoreRowSource

MAX_SAMPLE_BYTES = 256 << 20
"""About a million Criteo rows. A larger holdout is sampled in evenly spaced chunks."""
READ_THREAD_COUNT = 4


async def compare_runs(candidate: Run, incumbent: Run) -> Comparison | None:
    """Return None if the incumbent cannot score the candidate's rows."""
    if list_feature_differences(candidate.spec.job, incumbent.spec.job):
        return None
    # The divergence check reads the candidate's training rows, which the incumbent need not fit.
    sample = await _read_holdout_sample(candidate)
    batches = [batch for batch in sample if not batch.is_divergence_check]
    return Comparison(
        await _evaluate_run(candidate, batches), await _evaluate_run(incumbent, batches)
    )


async def _read_holdout_sample(run: Run) -> list[RowBatch]:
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


async def _evaluate_run(run: Run, batches: list[RowBatch]) -> Metrics:
    replica = await load_final_replica(run)
    return create_run_model(run).compute_metrics([replica.evaluate_shard(batches)])
