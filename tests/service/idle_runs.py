"""Runs in an in-memory store, and a launcher that only records its invocations."""

import asyncio
from random import Random

import msgspec

from scatterfit.config.job import load_job
from scatterfit.core.metrics import Metrics
from scatterfit.core.rows import InputSummary, RowOptions
from scatterfit.core.statistics import LOSS_SCALE, Statistics
from scatterfit.core.versions import KERNEL_VERSION
from scatterfit.data.dataset import Dataset
from scatterfit.errors import FunctionError
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.manifest import Evaluation, Manifest
from scatterfit.protocol.outputs import RoundOutputs
from scatterfit.protocol.sections import Coverage, Payloads, PayloadSizes, encode_object
from scatterfit.protocol.spec import RunSpec
from scatterfit.protocol.topology import Step, Task
from scatterfit.service.submission.start import start_run
from scatterfit.storage.client import StoreClient
from scatterfit.storage.memory import MemoryStore


class InterleavingStore(MemoryStore):
    """Lets other tasks run for a random number of steps around each write."""

    def __init__(self, random):
        super().__init__()
        self.random = random

    async def create(self, location, data):
        await run_other_tasks(self.random.randrange(30))
        await super().create(location, data)
        await run_other_tasks(self.random.randrange(30))


async def run_other_tasks(step_count):
    for _ in range(step_count):
        await asyncio.sleep(0)


class RecordingLauncher:
    def __init__(self, launcher_id="client", time=0.0, is_failing=False):
        self.launcher_id = launcher_id
        self.time = time
        self.is_failing = is_failing
        self.invocations = []

    def get_wall_time(self):
        return self.time

    async def invoke(self, invocation):
        if self.is_failing:
            raise FunctionError("the function does not exist")
        self.invocations.append(invocation)


async def write_slices(run, statistics):
    """Store intact slices of version 1, and return their digests."""
    outputs = RoundOutputs(run, run.latest, generation=0)
    payloads = Payloads([b"delta", b"parameters", b"optimizer state"])
    coverage = Coverage(0, run.spec.shard_count, 0, statistics)
    for index in run.topology.shards:
        task = Task(1, Step.SLICE, index)
        identity = outputs.get_identity(task)
        slot_sizes = outputs.get_slot_sizes(task)
        data = encode_object(identity, coverage, PayloadSizes(), payloads, slot_sizes)
        await run.client.create(outputs.get_location(task), data)
    return (payloads.digest,) * run.spec.shard_count


async def commit_result(run, log_loss=0.4, row_count=1000, profile=None, positive_count=None):
    """Commit the remaining manifests of an idle run, but no control record."""
    positive_count = positive_count or row_count // 5
    history = (Statistics(row_count, positive_count, 2 * row_count * LOSS_SCALE // 5),)
    evaluation = Evaluation(
        run.spec.run_id, Metrics(log_loss, 0.8, 0.75, 1.0), profile=profile or {}
    )
    version_fields = {"slice_digests": await write_slices(run, history[0])}
    for round_index, fields in ((1, version_fields), (2, {"evaluation": evaluation})):
        fields |= {"parent_digest": run.latest.digest, "commit_time": 0.0, "history": history}
        await run.commit(Manifest(run_id=run.spec.run_id, round_index=round_index, **fields))


async def start_idle_run(store=None, run_id="run", submit_time=0.0, buckets=("bucket",), **tables):
    """Return a run of 4 shards and 1 round, launched at time 0, whose workers never start."""
    workers = {"count": 4, "memory_mb": 1024}
    training = {"shard_count": 4, "round_count": 1, "epoch_count": 1, "negative_sampling_rate": 1}
    tables = {"workers": workers, "training": training, **tables}
    job = load_job({"data": {"train": "a", "holdout": "b"}, **tables})
    summary = InputSummary(field_count=1, numeric_count=0, row_count=1000, positive_rate=0.2)
    train = Dataset(files=(), config=job.data, options=RowOptions(), summary=summary, is_exact=True)
    spec = RunSpec(
        run_id=run_id,
        submit_time=submit_time,
        kernel_version=KERNEL_VERSION,
        buckets=buckets,
        job=job,
        shard_count=4,
        round_count=1,
        max_one_level_shard_count=64,
        inputs=msgspec.Raw(msgspec.json.encode(Inputs(train, None))),
    )
    return await start_run(
        RecordingLauncher(), StoreClient(store or MemoryStore(lambda: 0.0), Random(0)), spec
    )
