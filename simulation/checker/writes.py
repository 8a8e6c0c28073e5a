"""Replays the writes and deletions of a history."""

import math
import re
from typing import Any

from simulation.checker.commits import check_commit
from simulation.checker.formats import OUTPUT_KEY, decode_record
from simulation.checker.ledger import Ledger
from simulation.checker.replays import check_replay_commit, check_replay_start
from simulation.history import Request

PERMANENT_KEY = re.compile(r"spec\.json|result\.json|(manifests|control|pruned|backups|replays)/.*")


def replay_writes(ledger: Ledger) -> None:
    prefix = f"runs/{ledger.history.run_id}/"
    first_request_times = {"": -math.inf}
    for request in ledger.history.requests:
        first_time = first_request_times.setdefault(request.agent, request.time)
        if request.status != 200 or not request.key.startswith(prefix):
            continue
        key = request.key.removeprefix(prefix)
        if not (PERMANENT_KEY.fullmatch(key) or OUTPUT_KEY.fullmatch(key)):
            continue
        if request.method in ("create", "put"):
            _check_write(ledger, key, request, first_time)
        elif request.method == "delete" and ledger.objects.pop(key, None) is not None:
            _check_deletion(ledger, key)


def _check_write(ledger: Ledger, key: str, request: Request, first_request_time: float) -> None:
    body = request.body or b""
    is_conditional = request.method == "create" or not request.agent
    ledger.require(is_conditional, 4, f"{request.agent} wrote {key} unconditionally")
    if key in ledger.objects:
        is_reopened = request.method == "create" and ledger.is_damaged(re.escape(key), request.time)
        if is_reopened and PERMANENT_KEY.fullmatch(key):
            # No store can refuse a late writer after a deletion. The first record still counts,
            # so reads are checked against it.
            return
        is_same = ledger.objects[key] == body
        ledger.require(is_same, 4, f"{request.agent} overwrote {key}")
    elif key == "spec.json":
        ledger.spec = decode_record(body)
    elif key == "result.json":
        check_commit(ledger, ledger.first_result_index, body, request.time)
    elif key.startswith("manifests/"):
        version = int(key.removeprefix("manifests/").removesuffix(".json"))
        check_commit(ledger, version, body, request.time)
    elif key.startswith("control/"):
        _check_control(ledger, decode_record(body).fields, request.time, first_request_time)
    elif key.startswith("replays/") and key.endswith(".json"):
        check_replay_commit(ledger, decode_record(body).fields, request.time)
    elif key.startswith("pruned/"):
        version = int(key.removeprefix("pruned/"))
        ledger.prune_times[version] = request.time
        is_old = version < ledger.get_checkpoint(ledger.get_latest_version())
        ledger.require(is_old, 2, f"version {version} was pruned before it had a successor")
    elif (match := OUTPUT_KEY.fullmatch(key)) and ledger.spec:
        round_index = int(match[1])
        has_parent = round_index == ledger.first_round_index or round_index - 1 in ledger.commits
        ledger.require(has_parent, 2, f"{key} was built on an uncommitted version")
        visible_time = ledger.get_commit_time(round_index) + ledger.history.visibility_delay_seconds
        message = f"{request.agent} started after round {round_index} was committed and redid it"
        is_replay = _get_generation(key) >= ledger.first_replay_generations.get(
            round_index, math.inf
        )
        ledger.require(is_replay or first_request_time <= visible_time, 2, message)
    ledger.objects[key] = body


def _check_control(
    ledger: Ledger, fields: dict[str, Any], time: float, first_request_time: float
) -> None:
    if fields.get("replay"):
        # A `resume` may have found the damage before a concurrent one repaired it.
        read_time = first_request_time if fields["reason"] == "resumed" else time
        check_replay_start(ledger, fields["replay"], time, read_time)
    if fields["state"] == "stalled":
        ledger.stall_time = min(ledger.stall_time, time)
    if fields["state"] == "succeeded":
        previous_state = _get_last_state(ledger)
        message = f"the run succeeded in the state {previous_state}"
        has_succeeded = ledger.success_time <= time
        ledger.require(has_succeeded or previous_state in ("running", "stalled"), 5, message)
        if replay := fields.get("replay"):
            key = f"replays/{replay['last_round_index']:04}/{replay['generation']:04}.json"
            ledger.require(key in ledger.objects, 4, "a success record ended an open replay")
        ledger.success_time = min(ledger.success_time, time)


def _check_deletion(ledger: Ledger, key: str) -> None:
    match = OUTPUT_KEY.fullmatch(key)
    if match is None:
        ledger.require(False, 2, f"{key} was deleted")
        return
    round_index = int(match[1])
    generation = _get_generation(key)
    commit = ledger.commits.get(round_index)
    if commit is None:
        ledger.require(
            _get_last_state(ledger) == "failed",
            4,
            f"{key} was deleted before its round was committed",
        )
    elif key.startswith("rounds/") and match[2] == "answer":
        has_ended = ledger.success_time < math.inf or _get_last_state(ledger) == "failed"
        ledger.require(has_ended, 2, f"{key} was deleted while later rounds need it")
        ledger.swept_answers.add(key)
    elif key.startswith("versions/") and (
        generation == commit.manifest.fields.get("generation", 0)
        or (round_index, generation) in ledger.replayed_versions
    ):
        message = f"{key} was deleted, and its version was not pruned"
        ledger.require(round_index in ledger.prune_times, 2, message)


def _get_generation(output_key: str) -> int:
    return int(output_key.split("/")[2])


def _get_last_state(ledger: Ledger) -> str | None:
    keys = [key for key in ledger.objects if key.startswith("control/")]
    return decode_record(ledger.objects[max(keys)]).fields["state"] if keys else None
