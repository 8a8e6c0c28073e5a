"""Checks a manifest against the objects that are stored at the moment of its commit."""

from typing import Any

from simulation.checker.checkpoints import (
    check_retained_inputs,
    merge_toy_slice,
    read_version_objects,
)
from simulation.checker.formats import (
    Output,
    TraceEntry,
    decode_output,
    decode_record,
    decode_trace,
    get_output_key,
    hash_contribution,
    remove_request,
)
from simulation.checker.ledger import Commit, Ledger


def check_commit(ledger: Ledger, round_index: int, body: bytes, time: float) -> None:
    manifest = decode_record(body)
    parent = ledger.commits.get(round_index - 1)
    name = f"manifest {round_index}"
    parameters = []
    if ledger.require(
        round_index == ledger.first_round_index or parent, 2, f"{name} precedes its parent"
    ):
        parent_digest = parent.manifest.digest if parent else ledger.get_spec().digest
        ledger.require(manifest.fields["parent_digest"] == parent_digest, 2, f"{name} is unchained")
        if round_index in ledger.history.expected_answers:
            parameters = _check_answers(ledger, round_index, manifest.fields, parent_digest)
        elif parent and round_index > 0 and not ledger.has_version(round_index):
            _check_result(ledger, round_index, manifest.fields, parent)
        elif parent and round_index > 0:
            parameters = _check_version(ledger, round_index, manifest.fields, parent)
    outputs = read_version_objects(ledger, round_index, manifest.fields.get("generation", 0))
    digests = {name: output.digest for name, output in outputs.items()}
    ledger.commits[round_index] = Commit(time, manifest, parameters, digests)


def _read_outputs(
    ledger: Ledger, round_index: int, fields: dict[str, Any], step: str, parent: Commit
) -> list[Output] | None:
    """Return the output of `step` for every shard, or None if one is missing."""
    outputs = []
    for index in ledger.shards:
        key = get_output_key(round_index, fields.get("generation", 0), step, index)
        if (retained_key := key.replace("rounds/", "versions/")) in ledger.objects:
            key = retained_key
        promise = 2 if step == "slice" else 1
        if not ledger.require(key in ledger.objects, promise, f"{key} is missing at its commit"):
            return None
        outputs.append(output := decode_output(ledger.objects[key]))
        is_child = output.parent_digest == parent.manifest.digest
        ledger.require(is_child, 1, f"{key} was committed with a foreign parent")
    return outputs


def _check_answers(
    ledger: Ledger, round_index: int, fields: dict[str, Any], parent_digest: str
) -> list[bytes]:
    """An exchange must name a stored answer for each source, equal to that of a single process."""
    expected = ledger.history.expected_answers[round_index]
    name = f"round {round_index}"
    generation = fields.get("generation", 0)
    keys = [
        get_output_key(round_index, generation, "answer", index) for index in range(len(expected))
    ]
    if not ledger.require(ledger.objects.keys() >= set(keys), 2, f"{name} lacks an answer"):
        return []
    outputs = [decode_output(ledger.objects[key]) for key in keys]
    is_named = [output.digest for output in outputs] == fields.get("answer_digests")
    ledger.require(is_named, 2, f"{name} names other answers than stored")
    is_child = all(output.parent_digest == parent_digest for output in outputs)
    ledger.require(is_child, 1, f"{name} was committed with a foreign parent")
    answers = [output.payloads[1] for output in outputs]
    ledger.require(answers == expected, 1, "the answers do not reflect each source once")
    return answers


def _check_version(
    ledger: Ledger, version: int, fields: dict[str, Any], parent: Commit
) -> list[bytes]:
    is_checkpoint = ledger.get_checkpoint(version) == version
    has_slices = is_checkpoint or not ledger.has_working_sets
    slices = _read_outputs(ledger, version, fields, "slice", parent) if has_slices else []
    contributions = _read_outputs(ledger, version, fields, "contribution", parent)
    if slices is None or contributions is None:
        return []
    name = f"version {version}"
    digests = [output.digest for output in slices]
    is_named = digests == fields["slice_digests"] or not has_slices
    ledger.require(is_named, 2, f"{name} names other slices than stored")
    hashes = (hash_contribution(index, output.digest) for index, output in enumerate(contributions))
    expected = (ledger.shards, sum(hashes) % 2**64)
    for index, output in enumerate(slices):
        is_complete = (output.shards, output.contribution_hash) == expected
        ledger.require(is_complete, 1, f"slice {index} of {name} sums other contributions")
    row_count = sum(output.statistics.get("row_count", 0) for output in contributions)
    *earlier_totals, totals = fields["history"]
    is_extension = earlier_totals == parent.manifest.fields.get("history", [])
    is_counted = totals.get("row_count", 0) == row_count
    ledger.require(is_extension and is_counted, 1, f"{name} miscounts rows")
    is_same_input = fields.get("revision") == parent.manifest.fields.get("revision")
    ledger.require(is_same_input, 1, f"{name} has another revision than its parent")
    parameters = [output.payloads[1] for output in slices]
    if not is_checkpoint:
        outputs = read_version_objects(ledger, version, fields.get("generation", 0))
        inputs = [output for key, output in outputs.items() if not key.startswith("slice")]
        sections = check_retained_inputs(ledger, version, inputs, expected[1])
        pairs = (
            zip(parent.parameters, sections, strict=False) if ledger.history.has_toy_model else ()
        )
        parameters = [merge_toy_slice(ledger, *pair) for pair in pairs]
    if ledger.history.has_trace_model:
        model_parent = parent if version > 1 else parent._replace(parameters=[])
        _check_trace(ledger, version, parameters, contributions, model_parent)
    return parameters


def _check_trace(
    ledger: Ledger,
    version: int,
    parameters: list[bytes],
    contributions: list[Output],
    parent: Commit,
) -> None:
    """Each slice must be its parent plus the stored attempt of each shard, trained on `parent`."""
    updates = [output.payloads[0] for output in contributions]
    if ledger.has_working_sets:
        updates = list(map(remove_request, updates))
    attempt_ids = [decode_trace(update)[0].attempt_id for update in updates]
    fingerprint = parent.compute_fingerprint()
    round_number = version % ledger.first_result_index  # A restart counts from 1 again.
    for index, data in enumerate(parameters):
        expected = decode_trace(parent.parameters[index]) if parent.parameters else []
        expected += [
            TraceEntry(round_number, shard, index, attempt_ids[shard], fingerprint)
            for shard in ledger.shards
        ]
        message = f"slice {index} of version {version} is not its parent plus each shard once"
        ledger.require(decode_trace(data) == expected, 1, message)


def _check_result(ledger: Ledger, round_index: int, fields: dict[str, Any], parent: Commit) -> None:
    _read_outputs(ledger, round_index, fields, "evaluation", parent)
    if "evaluation" not in fields:
        is_restart = round_index == ledger.first_result_index and "revision" in fields
        ledger.require(is_restart, 5, f"round {round_index} has neither a result nor a restart")
        ledger.require("history" not in fields, 1, "a restart keeps the discarded rows")
        return
    evaluation = fields["evaluation"]
    expected = ledger.history.reference_digest
    if ledger.history.has_trace_model:
        expected = f"{parent.compute_fingerprint():016x}"
        is_uniform = evaluation["metrics"]["log_loss"] == 1
        ledger.require(is_uniform, 5, "the shards evaluated different versions")
    digest = evaluation["model_digest"]
    ledger.require(expected in (None, digest), 5, f"the model is {digest}, expected {expected}")
