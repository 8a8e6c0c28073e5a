"""A cold worker downloads its first rows while it loads its kernels."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import scatterfit
from scatterfit.core.concurrency import ThreadBridge
from scatterfit.protocol.stages import Topology, list_training_stages
from scatterfit.service.submission.defaults import resolve_computation
from scatterfit.service.submission.inputs import inspect_inputs
from scatterfit.worker.row_source import StoreRowSource
from tests.jobs import write_job

ROW_COUNT = 6000


def test_download_precedes_the_kernels_and_decoding_follows_them(tmp_path, monkeypatch):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    path = write_job(tmp_path, ROW_COUNT, training={"shard_count": 1, "round_count": 1})
    job = scatterfit.load_job(path)
    inputs = asyncio.run(inspect_inputs(job, None))
    content = (tmp_path / "train.tsv").read_bytes()
    run = Mock()
    run.spec.job = resolve_computation(job, inputs.train)
    run.spec.shard_count = 1
    run.spec.scoring = None
    run.topology = Topology(list_training_stages(1), 1, 1)
    run.get_inputs.return_value = inputs

    async def count_rows():
        has_kernels = asyncio.Event()
        has_request = asyncio.Event()

        async def read_range(client, file, start, end):
            has_request.set()
            return content[start:end]

        async def read_rows():
            return sum([batch.row_count async for batch in source.iterate_batches(1, 0)])

        monkeypatch.setattr("scatterfit.protocol.inputs.read_input_range", read_range)
        with ThreadPoolExecutor(1) as executor, ThreadBridge() as bridge:
            source = StoreRowSource(run, bridge, executor, has_kernels)
            reading = asyncio.create_task(read_rows())
            await asyncio.wait_for(has_request.wait(), 60)
            assert not (await asyncio.wait([reading], timeout=0.2))[0]
            has_kernels.set()
            return await reading

    assert asyncio.run(count_rows()) == ROW_COUNT
