"""The gate of a large model lets other invocations check and copy the slices."""

import asyncio
from functools import partial

import pytest

from scatterfit.config.platform import FunctionConfig
from scatterfit.errors import DamagedVersionError, FunctionError
from scatterfit.nightly.promotion import promote_run
from scatterfit.protocol import model_copies
from scatterfit.protocol.control import find_latest_control
from scatterfit.protocol.outcome import record_success
from scatterfit.protocol.run import open_run
from scatterfit.protocol.topology import Step, Task
from scatterfit.protocol.versions import Version
from scatterfit.service.maintenance.repair import prepare_repair
from scatterfit.service.maintenance.verification import verify_model_copy
from scatterfit.service.runs import slice_checks
from scatterfit.service.runs.reader import read_version
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location
from tests.nightly.test_promotion import compare_stored_metrics
from tests.service.idle_runs import commit_result, start_idle_run


@pytest.fixture(autouse=True)
def large_slices(monkeypatch):
    monkeypatch.setattr(Version, "expected_slice_size", 2**29)
    for name in ("POLL_INTERVAL_SECONDS", "TRANSFER_TIMEOUT_FACTOR"):
        monkeypatch.setattr(slice_checks, name, 0)
    monkeypatch.setattr(slice_checks, "START_TIMEOUT_SECONDS", 0.2)


class Gate:
    """Also the platform, whose invocations end before `invoke_action` returns."""

    function = FunctionConfig()

    def __init__(self, lost_indices=(), error=None, **registry):
        self.lost_indices = list(lost_indices)
        self.error = error
        self.read_indices = set()
        self.run = asyncio.run(self.finish_run(registry))

    async def finish_run(self, registry):
        run = await start_idle_run(buckets=("a", "b"), date="2024-01-01", registry=registry)
        await commit_result(run)
        await record_success(run, await find_latest_control(run), "worker", 0.0)
        get = run.client.get

        async def get_and_record(location, *arguments, **options):
            if "/slice-" in location.key:
                self.read_indices.add(int(location.key[-4:]))
            return await get(location, *arguments, **options)

        run.client.get = get_and_record
        return run

    async def invoke_action(self, action, run_id, memory_mb, lifetime_seconds):
        if self.error:
            raise self.error
        if action.start_index in self.lost_indices:
            self.lost_indices.remove(action.start_index)
            return
        client = StoreClient(self.run.client.store, self.run.client.random)
        run = await open_run(client, self.run.spec.buckets, run_id)
        await slice_checks.handle_slice_check(run, action)

    def decide_outcome(self):
        delegate_checks = partial(slice_checks.delegate_slice_checks, self)
        return asyncio.run(promote_run(self.run, compare_stored_metrics, 0, False, delegate_checks))

    def damage_slice(self, holder, index, action):
        location = holder.keys.get_output(Task(1, Step.SLICE, index), 0)
        client = self.run.client
        asyncio.run(client.delete([location]) if action == "delete" else client.put(location, b"x"))


@pytest.mark.parametrize(
    ("lost_indices", "error", "expected"),
    [((), None, set()), ((1, 2, 2), None, {2}), ((), FunctionError("denied"), {0, 1, 2, 3})],
)
def test_gate_reads_only_the_slices_that_no_invocation_has_copied(lost_indices, error, expected):
    gate = Gate(lost_indices, error)
    assert gate.decide_outcome().is_promoted
    assert gate.read_indices == expected
    assert asyncio.run(verify_model_copy(gate.run)).problems == []


@pytest.mark.parametrize("promote", [False, True])
def test_damaged_slice_prevents_a_verdict_and_its_repair_reads_no_other(promote):
    gate = Gate(promote=promote)
    gate.damage_slice(gate.run, 3, "corrupt")
    with pytest.raises(DamagedVersionError):
        gate.decide_outcome()
    replay = asyncio.run(prepare_repair(gate.run, asyncio.run(find_latest_control(gate.run))))
    assert (replay.round_indices, gate.read_indices) == (range(1, 2), {3})
    assert bool(asyncio.run(gate.run.client.list_objects(Location("a", "models/")))) == promote


def test_reader_of_a_large_copy_repairs_it_without_checking_all_slices(monkeypatch):
    gate = Gate()
    gate.decide_outcome()
    model = asyncio.run(model_copies.open_model(gate.run.client, ("a", "b"), "run"))
    gate.damage_slice(model, 0, "delete")
    gate.damage_slice(model.other_copy, 2, "delete")
    copied_indices = set()
    copy_slice = model_copies._copy_slice

    async def copy_and_record(source, targets, index):
        copied_indices.add(index)
        await copy_slice(source, targets, index)

    monkeypatch.setattr(model_copies, "_copy_slice", copy_and_record)
    asyncio.run(model_copies.read_model(model, partial(read_version, number=1)))
    assert copied_indices == {0, 2}
    assert asyncio.run(verify_model_copy(gate.run)).problems == []
