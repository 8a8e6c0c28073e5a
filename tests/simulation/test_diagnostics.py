"""A stall's reason and the log are true despite faults."""

import math
import re
from dataclasses import replace

import pytest

from scatterfit.config.job import LimitsConfig
from scatterfit.fleet.meter import UsageMeter
from scatterfit.service.runs.logs import read_logs
from simulation.faults import Fault
from tests.simulation.test_repair import ONE_LEVEL, SimulatedRun, with_each_damage

ONE_WORKER = replace(ONE_LEVEL, shard_count=1, limits=LimitsConfig(stall_timeout_seconds=45))


def list_commit_messages(run):
    entries = run.operate(lambda _, opened_run: read_logs(opened_run))
    return [entry.message.partition(":")[0] for entry in entries if entry.kind == "commit"]


def test_reason_names_the_key_of_a_hanging_request():
    fault = Fault("drop", "0002/*/slice-0000", max_count=math.inf)
    reason = SimulatedRun(replace(ONE_WORKER, faults=(fault,))).follow().reason
    assert "slice-0000: the store did not respond" in reason


def test_reason_does_not_advise_a_longer_lifetime_for_a_failing_request():
    fault = Fault("internal_error", "0002/*/slice-0000", max_count=math.inf)
    reason = SimulatedRun(replace(ONE_WORKER, lifetime_seconds=20, faults=(fault,))).follow().reason
    assert "status 500" in reason
    assert "raise it" not in reason


def test_worker_that_reaches_the_cost_limit_at_its_start_names_the_open_round(monkeypatch):
    async def return_at_once(self, must_read_first=False):
        pass

    run = SimulatedRun(ONE_WORKER)
    run.cancel_at_version(6)
    monkeypatch.setattr(UsageMeter, "wait_for_limit", return_at_once)
    assert run.resume().reason.startswith("round 7: the bill reached")


@with_each_damage
def test_log_shows_a_lost_manifest_between_the_others(damage):
    run = SimulatedRun(ONE_LEVEL)
    run.follow()
    run.damage(damage, "manifests/0003", "backups/commit-0003")
    messages = list_commit_messages(run)
    assert (messages[2], messages[4]) == ("version 2", "version 4")
    assert re.search("manifests/0003|commit-0003", messages[3])


@pytest.mark.parametrize("seconds", [-500, 500])
def test_log_is_in_order_despite_a_wrong_clock(seconds):
    skew = Fault("clock_skew", "0", ("start",), seconds=seconds)
    run = SimulatedRun(replace(ONE_WORKER, faults=(skew,)))
    run.cancel_at_version(4)
    run.resume()
    assert list_commit_messages(run)[:-1] == [f"version {index}" for index in range(9)]


@with_each_damage
def test_log_shows_a_recomputed_version_after_its_resume(damage):
    run = SimulatedRun(ONE_WORKER)
    run.cancel_at_version(4)
    run.damage(damage, "manifests/0003", "backups/commit-0003")
    run.resume()
    log = "\n".join(entry.message for entry in run.operate(lambda _, opened: read_logs(opened)))
    assert log.index("resumed") < log.index("version 3") < log.index("version 5")


@pytest.mark.parametrize("shard_count", [1, 3])
def test_reason_names_the_round_of_a_blocked_manifest(shard_count):
    scenario = replace(
        ONE_WORKER,
        shard_count=shard_count,
        limits=LimitsConfig(stall_timeout_seconds=60),
        faults=(Fault("internal_error", "manifests/0003.json", max_count=math.inf),),
        fault_end_seconds=math.inf,
    )
    status = SimulatedRun(scenario).follow()
    assert (status.version, status.reason.partition(":")[0]) == (2, "round 3")
