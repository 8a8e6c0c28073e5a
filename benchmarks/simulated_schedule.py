"""Adds what the simulation's toy input lacks: a pilot, growing rounds and set-aside rows."""

import asyncio
import math
from collections import defaultdict
from contextlib import contextmanager
from unittest.mock import patch

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.concurrency import gather
from scatterfit.core.schedule import get_shard_interval
from scatterfit.protocol.inputs import read_input_range
from scatterfit.protocol.set_aside import read_set_aside, write_set_aside
from scatterfit.protocol.topology import Step
from scatterfit.worker.rounds.tasks import TaskOperations
from simulation.inputs import Chunk, InputFiles, SimulatedRowSource


@contextmanager
def install_schedule(options):
    """`options` are those of `benchmarks.simulate_job`."""
    training = ResolvedTraining(
        shard_count=options.shards,
        round_count=options.rounds,
        schedule=options.schedule,
        pilot_fraction=options.pilot_fraction,
    )
    list_equal_chunks = InputFiles.list_chunks
    write_output = TaskOperations.write_shard_output
    set_aside = bytes(round(options.set_aside_kb * 1e3 / options.byte_scale))

    def get_task_size(round_index, shard_index):
        start, end = get_shard_interval(training, round_index, shard_index)
        return float(end - start) * options.input_gb * 1e9

    def list_chunks(files, round_index, shard_index):
        if not 1 <= round_index <= options.rounds:
            return list_equal_chunks(files, round_index, shard_index)
        size = get_task_size(round_index, shard_index)
        count = math.ceil(size / options.chunk_mb / 1e6)
        return [Chunk(int(size / count), (round_index, shard_index, i)) for i in range(count)]

    async def write_with_set_aside(operations, task, *arguments, **keywords):
        """The rows of the last round stay in memory, and the evaluation reads the others."""
        run, shard = operations._worker.run, task.shard_index
        writes = []
        if options.set_aside_kb and task.step is Step.EVALUATION:
            rounds = [index for index in range(1, options.rounds) if get_task_size(index, shard)]
            await gather(read_set_aside(run, index, shard) for index in rounds)
        is_stored = task.step is Step.CONTRIBUTION and task.round_index < options.rounds
        if options.set_aside_kb and is_stored and get_task_size(task.round_index, shard):
            writes.append(write_set_aside(run, task.round_index, shard, set_aside))
        return (await gather([write_output(operations, task, *arguments, **keywords), *writes]))[0]

    downloads = defaultdict(dict)

    async def iterate_batches(source, round_index, shard_index):
        """Like the data layer, download ahead into the next round, and parse only on demand."""
        files, runtime = source._inputs, source._runtime
        chunks = files.list_chunks(round_index, shard_index)
        is_training = 1 <= round_index < options.rounds
        upcoming = chunks + files.list_chunks(round_index + 1, shard_index) * is_training
        started = downloads[source]
        for index, chunk in enumerate(chunks):
            for later in upcoming[index:][: 1 + int(options.read_ahead_mb * 1e6 / chunk.size)]:
                if later not in started:
                    file = files.files[sum(later.label) % len(files.files)]
                    read = read_input_range(
                        source._run.client, file, 0, files.get_stored_size(later)
                    )
                    started[later] = asyncio.create_task(read)
            batch = files.create_batch(chunk, await started.pop(chunk), b"")
            source.downloaded_bytes += chunk.size
            await runtime.has_kernels.wait()
            await runtime.consume_cpu(options.parse_seconds * batch.round_fraction)
            yield batch._replace(size=int(batch.size * options.parsed_fraction))

    row_function = iterate_batches if options.read_ahead_mb else SimulatedRowSource.iterate_batches
    with (
        patch.object(SimulatedRowSource, "iterate_batches", row_function),
        patch.object(InputFiles, "list_chunks", list_chunks),
        patch.object(TaskOperations, "write_shard_output", write_with_set_aside),
    ):
        yield
