"""Adds what the simulation's toy input lacks: a pilot, growing rounds and set-aside rows."""

import math
from contextlib import contextmanager
from unittest.mock import patch

from scatterfit.config.model import ResolvedTraining
from scatterfit.core.concurrency import gather
from scatterfit.core.schedule import get_shard_interval
from scatterfit.protocol.set_aside import read_set_aside, write_set_aside
from scatterfit.protocol.topology import Step
from scatterfit.worker.rounds.tasks import TaskOperations
from simulation.inputs import Chunk, InputFiles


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

    with (
        patch.object(InputFiles, "list_chunks", list_chunks),
        patch.object(TaskOperations, "write_shard_output", write_with_set_aside),
    ):
        yield
