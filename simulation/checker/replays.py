"""Checks the repair of damaged versions, which computes committed rounds again."""

from typing import Any

from simulation.checker.checkpoints import read_version_objects
from simulation.checker.ledger import Ledger


def check_replay_start(
    ledger: Ledger, replay: dict[str, Any], time: float, read_time: float
) -> None:
    """`replay` is the field of a control record, whose author knew the repairs by `read_time`."""
    first_index = replay["first_round_index"]
    last_index = replay["last_round_index"]
    name = f"a replay of rounds {first_index} to {last_index}"
    if replay["generation"] not in ledger.replay_generations:  # Later records repeat the field.
        ledger.replay_generations.add(replay["generation"])
        is_needed = _lacks_manifest(ledger, last_index, time)
        rounds = ledger.list_source_rounds(last_index)
        is_needed |= any(_lacks_object(ledger, index, time, read_time) for index in rounds)
        ledger.require(is_needed, 2, f"{name} started with no damage that was left to repair")
    lacks_parent = any(
        _is_damaged(ledger, index, time) or index in ledger.prune_times
        for index in range(first_index, last_index)
    )
    is_minimal = first_index == last_index
    ledger.require(is_minimal or lacks_parent, 2, f"{name} repeats only intact earlier versions")
    for round_index in range(first_index, last_index + 1):
        ledger.first_replay_generations.setdefault(round_index, replay["generation"])


def _is_damaged(ledger: Ledger, round_index: int, time: float) -> bool:
    """Return whether a round has lost a slice, or both copies of its manifest."""
    has_lost_slice = ledger.is_damaged(f"versions/{round_index:04}/", time)
    has_lost_slice |= ledger.is_damaged(rf"rounds/{round_index:04}/\d+/answer-", time)
    has_lost_slice |= round_index == 0 and bool(ledger.swept_answers)
    return has_lost_slice or _lacks_manifest(ledger, round_index, time)


def _lacks_manifest(ledger: Ledger, round_index: int, time: float) -> bool:
    is_result = round_index == ledger.first_result_index
    manifest = "result.json" if is_result else f"manifests/{round_index:04}"
    copies = (manifest, f"backups/commit-{round_index:04}")
    return all(ledger.is_damaged(key, time) for key in copies)


def _lacks_object(ledger: Ledger, version: int, time: float, read_time: float) -> bool:
    """Return whether an object is damaged in its committed generation and each replayed one."""
    if version not in ledger.commits:
        return False
    generations = {ledger.commits[version].manifest.fields.get("generation", 0)}
    if not ledger.is_damaged(f"replays/{version:04}/", time):
        visible_time = read_time - ledger.history.visibility_delay_seconds
        generations |= {
            generation
            for (index, generation), commit_time in ledger.replayed_versions.items()
            if index == version and commit_time < visible_time
        }
    return any(
        all(_is_lost(ledger, f"{version:04}/{g}/{name}", time) for g in generations)
        for name in ledger.commits[version].object_digests
    )


def _is_lost(ledger: Ledger, name: str, time: float) -> bool:
    """The answers of the lookups are under `rounds/`, which is swept once the run has succeeded."""
    is_swept = "/answer-" in name and f"rounds/{name}" in ledger.swept_answers
    return is_swept or ledger.is_damaged(f"(versions|rounds)/{name}", time)


def check_replay_commit(ledger: Ledger, fields: dict[str, Any], time: float) -> None:
    """A replay record must name stored objects with exactly the committed payloads."""
    version = fields["round_index"]
    name = f"the replay of round {version}"
    if not ledger.require(version in ledger.commits, 2, f"{name} precedes its commit"):
        return
    generation = fields.get("generation", 0)
    ledger.replayed_versions[version, generation] = time
    outputs = read_version_objects(ledger, version, generation)
    for key, digest in ledger.commits[version].object_digests.items():
        is_same = key in outputs and outputs[key].digest == digest
        ledger.require(is_same, 4, f"{name} has another {key} than was committed")
