"""Corruption and damage: the product's history is clean, and the checker catches a planted bug."""

import asyncio
import math
from contextlib import suppress
from dataclasses import replace

from scatterfit.errors import CorruptObjectError, StoreUnavailableError
from scatterfit.protocol import inputs, outputs, records, replay, run, sections
from scatterfit.protocol.manifest import Manifest
from scatterfit.service.runs import lifecycle
from scatterfit.storage.client import StoreClient
from simulation import clients
from simulation.chaos import SECTION_READ_SIZE
from simulation.checker import check_history
from simulation.faults import WRITES, Fault
from simulation.scenario import Scenario
from simulation.store import StoreConnection
from simulation.world import simulate

BASE = Scenario(model="sum", round_count=3, reader_count=1, fault_end_seconds=20)
LOST_SLICE = replace(
    BASE,
    faults=(
        Fault("deleted_object", "versions/0001/0/slice-0001", at_seconds=6),
        Fault("kill_all", "rounds/0002/0/contribution-*"),
    ),
    is_client_attached=False,  # A client would restart the fleet before the deletion.
)


def add_faults(*faults, **changes):
    return replace(BASE, faults=faults, **changes)


def test_unconfirmed_log_reads(expect_violation):
    fault = Fault("corrupt_body", "input", ("get",), probability=0.2, max_count=math.inf)
    patch = (StoreClient, "get_confirmed", StoreClient.get)
    expect_violation(add_faults(fault), [patch], 5, "the model is")


def test_rejected_upload_counts_as_stored(expect_violation):
    create = StoreConnection.create

    async def ignore_rejection(self, location, data):
        with suppress(StoreUnavailableError):
            await create(self, location, data)

    fault = Fault("corrupt_upload", "manifests/0002.json", WRITES)
    patch = (StoreConnection, "create", ignore_rejection)
    expect_violation(add_faults(fault), [patch], 2, "uncommitted version")


def test_unverified_ranges_of_a_section(expect_violation):
    fault = Fault("corrupt_body", "slice-*", ("get",), probability=0.2, max_count=math.inf)
    scenario = add_faults(fault, model="trace", constants={SECTION_READ_SIZE: 32})
    patch = (outputs, "verify_section", sections.Section)
    expect_violation(scenario, [patch], 3, "other slices")


def test_deleted_manifest_is_not_read_from_its_backup(expect_violation):
    read_either_copy = run.read_either_copy

    async def read_primary(client, copies, record_type, is_poll=False):
        return await read_either_copy(client, copies, record_type, is_poll=True)

    faults = (
        Fault("kill_all", "rounds/0003/0/contribution-*"),
        Fault("deleted_object", "manifests/0002.json", at_seconds=5),
    )
    scenario = add_faults(*faults, is_client_attached=False)
    expect_violation(scenario, [(run, "read_either_copy", read_primary)], 3, "expected at least")


def test_replay_of_other_rows_is_not_compared(expect_violation):
    """The trace model writes other bytes in each attempt, so its replay must be refused."""
    scenario = replace(LOST_SLICE, model="trace", may_stall=True, expected_states=("stalled",))
    patch = (replay, "confirm_recomputed_manifest", lambda *_: asyncio.sleep(0))
    expect_violation(scenario, [patch], 4, "than was committed")


def test_resume_does_not_repair_the_last_version(expect_violation):
    async def skip_repair(run, control, checks_all_versions=False):
        return None

    scenario = add_faults(Fault("corrupt_object", "versions/0003/*", at_seconds=15))
    expect_violation(scenario, [(lifecycle, "prepare_repair", skip_repair)], 2, "verify reported")


def test_replay_of_an_intact_version(expect_violation):
    async def plan_needless_replay(_, control, checks_all_versions=False):
        return replay.Replay(first_round_index=3, last_round_index=3, generation=1)

    scenario = add_faults(Fault("corrupt_object", "versions/0001/*", at_seconds=15))
    patch = (lifecycle, "prepare_repair", plan_needless_replay)
    expect_violation(scenario, [patch], 2, "started with no damage")


def test_export_reads_another_manifest_than_verify(expect_violation):
    """`verify` and the workers read the backup, and the planted `export` the late primary."""

    async def read_primary_version(opened, number):
        location = opened.keys.get_manifest(number)
        late = await records.read_record(opened.client, location, Manifest)
        if late != (await opened.get_commit(number)).manifest:
            raise CorruptObjectError(f"{location.key} breaks the chain")

    scenario = add_faults(Fault("orphaned_write", "manifests/0003.json", seconds=15))
    patch = (clients, "read_version", read_primary_version)
    expect_violation(scenario, [patch], 2, "cannot be exported")


def test_brief_404_of_a_log_is_final(expect_violation):
    scenario = add_faults(Fault("not_found", "input", ("get",), seconds=2))
    expect_violation(scenario, [(inputs, "wait_briefly", lambda read: read())], 5, "mild faults")


def test_lost_slice_is_replayed_without_a_stall():
    world = simulate(LOST_SLICE)
    assert check_history(world.history) == []
    assert any(
        "/replays/0001/" in request.key and request.body for request in world.history.requests
    )
