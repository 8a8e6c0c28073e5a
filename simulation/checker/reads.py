"""Checks what clients and readers were told against the commits."""

import math
import re

import xxhash

from simulation.checker.ledger import Ledger
from simulation.history import StatusRead


def check_status_reads(ledger: Ledger) -> None:
    latest_versions: dict[str, int] = {}
    for read in sorted(ledger.history.status_reads, key=lambda read: read.end_time):
        name = f"{read.agent} read version {read.version} at {read.end_time:.3f}"
        is_committed = read.version <= ledger.get_latest_version(read.end_time)
        ledger.require(is_committed, 2, f"{name}, before its commit")
        visible_time = read.start_time - ledger.history.visibility_delay_seconds
        minimum = max(ledger.get_latest_version(visible_time), latest_versions.get(read.agent, 0))
        ledger.require(read.version >= minimum, 3, f"{name}, expected at least {minimum}")
        latest_versions[read.agent] = read.version
        _check_state(ledger, read, name)


def _check_state(ledger: Ledger, read: StatusRead, name: str) -> None:
    result_index = ledger.round_count + 1
    if read.state == "stalled":  # A control record with no intact copy counts as a stall.
        is_recorded = ledger.stall_time <= read.end_time or ledger.is_damaged("control/")
        ledger.require(is_recorded, 5, f"{name}, a stall that no control record has")
    if read.state != "succeeded":
        ledger.require(read.model_digest is None, 5, f"{name}, {read.state} with a model")
        ledger.require(read.state == "running" or read.reason, 5, f"{name}, ended with no reason")
    elif ledger.require(
        ledger.get_commit_time(result_index) <= read.end_time, 5, f"{name}, success with no result"
    ):
        digest = ledger.commits[result_index].manifest.fields["evaluation"]["model_digest"]
        is_result = (read.version, read.model_digest) == (ledger.round_count, digest)
        ledger.require(is_result, 5, f"{name}, success with another model than the result")
        is_accepted = ledger.success_time <= read.end_time
        ledger.require(is_accepted, 5, f"{name}, success that no control record has accepted")


def check_version_reads(ledger: Ledger) -> None:
    latest_versions: dict[str, int] = {}
    for read in sorted(ledger.history.version_reads, key=lambda read: read.end_time):
        name = f"{read.agent} received version {read.version} at {read.end_time:.3f}"
        is_ordered = read.version >= latest_versions.get(read.agent, 0)
        ledger.require(is_ordered, 3, f"{name}, after a later one")
        latest_versions[read.agent] = read.version
        if read.is_damaged:
            is_damaged = any(
                ledger.is_damaged(f"versions/{index:04}/", read.end_time)
                for index in ledger.list_source_rounds(read.version)
            )
            ledger.require(is_damaged, 2, f"{name} as damaged, which it was not")
        elif read.parameter_checksums is None:
            is_pruned = ledger.prune_times.get(read.version, math.inf) <= read.end_time
            ledger.require(is_pruned, 2, f"{name} as pruned, which it was not")
        elif ledger.require(
            ledger.get_commit_time(read.version) <= read.end_time, 2, f"{name}, before its commit"
        ):
            is_whole = read.parameter_checksums == _list_checksums(ledger, read.version)
            ledger.require(is_whole, 3, f"{name} with other slices than were committed")


def _list_checksums(ledger: Ledger, version: int) -> list[str]:
    """Between checkpoints, only the single-machine run knows the parameters of a real model."""
    if parameters := ledger.commits[version].parameters:
        return list(map(xxhash.xxh3_128_hexdigest, parameters))
    merge_index = sum(map(ledger.has_version, range(version)))
    return [
        checksums[merge_index]
        for checksums in ledger.history.reference_checksums
        if merge_index < len(checksums)  # A run that fails has only the merges before its failure.
    ]


def check_verification(ledger: Ledger) -> None:
    """After a repair, only the damaged objects of versions before the last may be reported.

    A run that has succeeded and passes `verify`, or that was repaired, can be exported.
    """
    for error in ledger.history.export_errors:
        ledger.require(False, 2, f"a valid run cannot be exported: {error}")
    for problem in ledger.history.verify_problems:
        match = re.match(r"version (-?\d+), ([a-z-]+) (\d+): ", problem)
        is_justified = (
            match
            and int(match[1]) < ledger.round_count
            and ledger.is_damaged(rf"versions/{int(match[1]):04}/\d+/{match[2]}-{int(match[3]):04}")
        )
        ledger.require(is_justified, 2, f"verify reported {problem}")


def check_liveness(ledger: Ledger) -> None:
    history = ledger.history
    state = ledger.history.final_state
    message = f"the run ended as {state}, expected one of {history.expected_states}"
    ledger.require(state in history.expected_states, 5, message)
    has_result = ledger.spec is not None and ledger.round_count + 1 in ledger.commits
    ledger.require(state != "succeeded" or has_result, 5, "the run succeeded with no result")
    for reason in history.stall_reasons:
        ledger.require(history.may_stall, 5, f"the run stalled under mild faults: {reason}")
    ledger.require(not history.running_agents, 5, f"still billed: {history.running_agents}")
    for violation in history.limit_violations:
        ledger.require(False, 5, violation)
    for error in history.errors:
        ledger.require(False, 5, f"unexpected exception: {error}")
