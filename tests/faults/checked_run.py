"""Runs a job on real processes with a concurrent reader, and checks its history."""

import math
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from typing import NamedTuple
from unittest.mock import patch

import msgspec
import xxhash

import scatterfit
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.job import load_job
from scatterfit.emulator.client import RunUsage, get_run_usage
from scatterfit.emulator.faults.log import read_injections
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.emulator.store.history import read_writes
from scatterfit.errors import DamagedVersionError, RunEndedError
from scatterfit.nightly.warm_start import may_warm_start
from scatterfit.service.status import RunResult
from scatterfit.service.submission import defaults
from simulation.checker import check_history
from simulation.history import Damage, History, Request, StatusRead, VersionRead
from simulation.readers import record_merged_parameters
from tests.jobs import INSTANT_EMULATOR


class CheckedRun(NamedTuple):
    result: RunResult
    usage: RunUsage
    history: History
    problems: list[str]
    """Empty if the run succeeded with the reference digest, verifies and kept every promise."""


def read_versions(run_id, round_count, platform):
    """Return the reads and the errors of a reader, which continues after a damaged version."""
    reads = []

    def record_read(version, **fields):
        reads.append(VersionRead(agent="reader", end_time=time.time(), version=version, **fields))

    while len(reads) < round_count:
        try:
            for version in scatterfit.iterate_versions(run_id, len(reads) + 1, platform=platform):
                checksums = [xxhash.xxh3_128_hexdigest(data) for data in version.slices]
                record_read(version.number, parameter_checksums=checksums)
        except DamagedVersionError as error:
            record_read(error.version, parameter_checksums=None, is_damaged=True)
        except RunEndedError as error:
            return reads, [f"the reader gave up: {error}"]
        else:
            break
    return reads, []


def train_with_reader(job, platform):
    """Return the result, and a history with the reads of the client and the reader."""
    status_reads = []
    readers = []

    def record_status(status):
        if not readers:
            readers.append(
                executor.submit(read_versions, status.run_id, status.round_count, platform)
            )
        # The callback does not tell when the read began, so only its order and end are checked.
        fields = {name: getattr(status, name) for name in ("state", "version", "model_digest")}
        times = {"start_time": -math.inf, "end_time": time.time()}
        status_reads.append(StatusRead(agent="client", reason=status.reason, **times, **fields))

    with ThreadPoolExecutor(1) as executor:
        result = scatterfit.train(job, platform=platform, on_progress=record_status)
        version_reads, errors = readers[0].result()
    return result, History(
        run_id=result.run_id,
        status_reads=status_reads,
        version_reads=version_reads,
        final_state=result.state,
        errors=errors,
    )


def open_fault_free_emulator(job, directory):
    """Return the context of an emulator with the buckets that `job` will have in `directory`."""
    config = EmulatorConfig(bucket_count=job.emulator.bucket_count, **INSTANT_EMULATOR)
    return open_local_emulator(directory, config)


def compute_reference_digest(job, directory):
    with (
        open_fault_free_emulator(job, directory)
        if may_warm_start(job)
        else nullcontext() as platform
    ):
        return scatterfit.train_reference(job, platform=platform).model_digest


def list_damage(directory, run_id):
    return [
        Damage(key=entry.key, time=entry.time)
        for entry in read_injections(directory / "store", run_id)
        if entry.fault in ("corrupt_object", "deleted_object")
    ]


def repair_damage(directory, run_id, platform):
    """Call `resume` once after each new damage, which may follow a request of `resume` itself."""
    repaired_count = 0
    # The requests of a client's gate and of `resume` carry no run id.
    while (damage_count := len(list_damage(directory, None))) > repaired_count:
        scatterfit.resume(run_id, platform=platform)
        repaired_count = damage_count


@contextmanager
def assign_join_workers(workers):
    """Give the join and the lookups of a small job their own fleets, as a large job would have."""
    choose_workers = defaults.choose_workers

    def choose_with_join_fleet(job, inputs, environment):
        planned = choose_workers(job, inputs, environment)
        if not (workers and (inputs.join or inputs.exchanged_tables)):
            return planned
        fleets = {"join_workers": workers} if inputs.join else {}
        if inputs.exchanged_tables:
            fleets["lookup_workers"] = msgspec.structs.replace(
                workers, count=workers.count // 2 + 1
            )
        count = 2 * planned.workers.count  # The training chooses its hosts.
        return msgspec.structs.replace(planned, **fleets, warm_up_count=count)

    with (
        patch.object(defaults, "choose_workers", choose_with_join_fleet),
        patch("scatterfit.planner.join.MIN_TASK_SIZE", 1000),
        patch("scatterfit.planner.lookups.MIN_TASK_SIZE", 1000),
    ):
        yield


def run_checked_job(job_path):
    job = load_job(job_path)
    directory = job_path.parent / ".scatterfit"
    with record_merged_parameters(checksums := []):
        reference_digest = compute_reference_digest(job, directory)
    config = msgspec.structs.replace(job.emulator, record_history=True)
    with open_local_emulator(directory, config) as platform:
        result, history = train_with_reader(job, platform)
        usage = get_run_usage(platform, result.run_id)
        if result.state == "succeeded":
            repair_damage(directory, result.run_id, platform)
        history.verify_problems = scatterfit.verify(result.run_id, platform=platform).problems
    history.damage = list_damage(directory, result.run_id)
    history.reference_digest = reference_digest
    history.reference_checksums = checksums
    history.running_agents = [r.request_id for r in usage.invocations if r.outcome == "running"]
    # Without reads, a worker's first write does not show when it started, so writers are unnamed.
    history.requests = [
        Request(status=200, **msgspec.structs.asdict(write) | {"agent": ""})
        for write in read_writes(directory / "store")
    ]
    faults = read_injections(directory / "store", result.run_id)
    delays = [entry.seconds for entry in faults if entry.fault == "delayed_visibility"]
    history.visibility_delay_seconds = max(delays, default=0.0)
    problems = [violation.message for violation in check_history(history)]
    # No fault makes the handler raise. A worker that fails ends its process, which is a crash.
    unexpected = {"error"} if usage.fault_counts else {"error", "crashed"}
    problems += (
        f"invocation {record.request_id} has the outcome {record.outcome}"
        for record in usage.invocations
        if record.outcome in unexpected
    )
    if result.model_digest != reference_digest:
        problems.append(f"{result.state} without the reference digest: {result.reason}")
    return CheckedRun(result, usage, history, problems)
