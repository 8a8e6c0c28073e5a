"""Each scenario is clean with the product's code, and the checker catches the planted bug."""

import asyncio
import math
from dataclasses import replace

import msgspec
import pytest

from scatterfit.errors import ObjectNotFoundError, StoreThrottledError
from scatterfit.protocol import sections, versions
from scatterfit.protocol.outputs import RoundOutputs
from scatterfit.protocol.run import Run
from scatterfit.protocol.topology import Step
from scatterfit.service.runs import reader
from scatterfit.worker.replica import ReplicaLoader
from scatterfit.worker.rounds import merging
from scatterfit.worker.rounds.tasks import TaskOperations
from simulation.faults import WRITES, Fault
from simulation.scenario import Scenario
from simulation.store import SimulatedStore, StoreConnection
from simulation.world import simulate

BASE = Scenario(shard_count=4, round_count=3, is_client_attached=False, reader_count=1)


def test_unconditional_writes(expect_violation):
    create = StoreConnection.create

    async def overwrite(self, location, data):
        is_probe = "probe" in location.key
        await (create if is_probe else StoreConnection.put)(self, location, data)

    fault = Fault("pause", "manifests/0002.json", WRITES, seconds=30)
    patch = (StoreConnection, "create", overwrite)
    expect_violation(replace(BASE, faults=(fault,)), [patch], 4, "overwrote manifests/0002")


def test_buffers_change_during_an_awaited_upload(expect_violation):
    def encode_and_overwrite(*arguments):
        buffer = bytearray(b"".join(sections.encode_object(*arguments)))
        asyncio.get_running_loop().call_later(0.001, buffer.reverse)
        return [memoryview(buffer)]

    patch = ("scatterfit.worker.rounds.tasks.encode_object", encode_and_overwrite)
    expect_violation(BASE, [patch], 5, "changed during its upload")


def test_skipped_parent_check(expect_violation):
    requests = simulate(replace(BASE, seed=1)).history.requests
    foreign = next(r for r in requests if r.body and r.key.endswith("0002/0/contribution-0001"))
    scenario = replace(BASE, initial_objects=((foreign.bucket, foreign.key, foreign.body),))
    expect_violation(scenario, [(sections, "check_identity", lambda *_: None)], 1, "foreign parent")


def test_manifest_that_counts_no_rows(expect_violation):
    create_manifest = TaskOperations.create_manifest

    def create_without_rows(self, skipped_row_count, **fields):
        if "slice_digests" in fields:
            *earlier, last = fields["history"]
            fields["history"] = (*earlier, msgspec.structs.replace(last, row_count=0))
        return create_manifest(self, skipped_row_count, **fields)

    patch = (TaskOperations, "create_manifest", create_without_rows)
    expect_violation(BASE, [patch], 1, "miscounts rows")


def test_503_read_as_absent(expect_violation):
    send_request = SimulatedStore.send_request

    async def send_or_report_absent(self, agent, method, *arguments):
        try:
            return await send_request(self, agent, method, *arguments)
        except StoreThrottledError as error:
            if method == "list":
                return []
            raise ObjectNotFoundError(str(error)) from None

    faults = tuple(
        Fault("throttle", key, ("get", "list"), probability=0.5, max_count=math.inf)
        for key in ("manifests/*", "backups/commit-*", "read/*")
    )
    scenario = replace(BASE, round_count=30, faults=faults)
    patch = (SimulatedStore, "send_request", send_or_report_absent)
    expect_violation(scenario, [patch], 3, "expected at least")


def test_early_garbage_collection(expect_violation):
    commit = Run.commit

    async def collect_and_commit(self, manifest):
        graph = self.topology.get_graph(manifest.round_index)
        tasks = graph.list_tasks(manifest.round_index, 1)[:1]
        await self.client.delete(self.keys.get_output(task, 0) for task in tasks)
        return await commit(self, manifest)

    patch = (Run, "commit", collect_and_commit)
    expect_violation(BASE, [patch], 4, "deleted before its round was committed")


def test_garbage_collection_of_a_committed_slice(expect_violation):
    commit = Run.commit

    async def commit_and_collect(self, manifest):
        result = await commit(self, manifest)
        tasks = self.topology.get_graph(manifest.round_index).list_tasks(manifest.round_index, 1)
        await self.client.delete(self.keys.get_output(t, 0) for t in tasks if t.step is Step.SLICE)
        return result

    expect_violation(BASE, [(Run, "commit", commit_and_collect)], 2, "was not pruned")


def test_commit_before_the_last_slice(expect_violation):
    read_deltas = RoundOutputs.read_deltas

    async def omit_last_slice(self, task):
        is_omitted = task == (2, Step.SLICE, 3)
        return await read_deltas(self, task._replace(shard_index=2) if is_omitted else task)

    scenario = replace(BASE, faults=(Fault("kill", "0002/*/slice-0003"),))
    expect_violation(scenario, [(RoundOutputs, "read_deltas", omit_last_slice)], 2, "is missing")


@pytest.mark.parametrize(
    ("model", "promise", "text"), [("trace", 1, "each shard once"), ("sum", 5, "the model is")]
)
def test_contribution_counted_twice(expect_violation, model, promise, text):
    read_inputs = TaskOperations.read_inputs

    async def repeat_first_input(self, task):
        headers, payloads = await read_inputs(self, task)
        return headers, payloads + payloads[:1] if task.step is Step.SLICE else payloads

    patch = (TaskOperations, "read_inputs", repeat_first_input)
    expect_violation(replace(BASE, model=model), [patch], promise, text)


def test_overwritten_parent_stays_in_the_cache(expect_violation):
    """A new generation interrupts the uploads, so the merges of round 2 are repeated."""
    compute_slice = merging._compute_slice

    async def keep_parent_state(worker, *arguments):
        entries = dict(worker.slice_states)
        merged = await compute_slice(worker, *arguments)
        worker.slice_states.update(entries)
        return merged

    faults = (
        Fault("corrupt_object", "0002/0/contribution-0001"),
        Fault("drop", "0002/0/slice-*", WRITES, max_count=math.inf),
    )
    patch = (merging, "_compute_slice", keep_parent_state)
    expect_violation(replace(BASE, faults=faults), [patch], 1, "version 2 is not its parent plus")


def test_training_on_a_stale_replica(expect_violation):
    get_replica = ReplicaLoader.get_replica
    patch = (ReplicaLoader, "get_replica", lambda self, version: get_replica(self, min(version, 1)))
    expect_violation(BASE, [patch], 1, "version 3 is not its parent plus")


def test_reader_mixes_two_versions(expect_violation):
    async def open_mixed_version(run, number):
        new, old = [await versions.open_version(run, max(1, n)) for n in (number, number - 1)]
        readers = new.read_section, old.read_section
        new.read_section = lambda index, section: readers[index % 2](index, section)
        return new

    expect_violation(BASE, [(reader, "open_version", open_mixed_version)], 3, "other slices")
