"""Checks the repair of damaged versions, which computes committed rounds again."""

from typing import Any

from simulation.checker.formats import decode_output, get_output_key
from simulation.checker.ledger import Ledger


def check_replay_start(ledger: Ledger, replay: dict[str, Any], time: float) -> None:
    """`replay` is the field of a control record."""
    ledger.require(ledger.is_damaged("versions/", time), 2, "a replay started with no damage")
    for round_index in range(replay["first_round_index"], replay["last_round_index"] + 1):
        ledger.first_replay_generations.setdefault(round_index, replay["generation"])


def check_replay_commit(ledger: Ledger, fields: dict[str, Any]) -> None:
    """A replay record must name stored slices with exactly the committed parameters."""
    version = fields["round_index"]
    name = f"the replay of round {version}"
    if not ledger.require(version in ledger.commits, 2, f"{name} precedes its commit"):
        return
    generation = fields.get("generation", 0)
    ledger.replayed_versions.add((version, generation))
    for index, parameters in enumerate(ledger.commits[version].parameters):
        data = ledger.objects.get(get_output_key(version, generation, "slice", index))
        is_same = data is not None and decode_output(data).payloads[1] == parameters
        ledger.require(is_same, 4, f"{name} has another slice {index} than was committed")
