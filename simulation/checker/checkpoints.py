"""Derives a version between checkpoints from the merge inputs that its round retains."""

import xxhash

from simulation.checker.formats import Output, decode_output, remove_request
from simulation.checker.ledger import Ledger


def read_version_objects(ledger: Ledger, version: int, generation: int) -> dict[str, Output]:
    """Return what a round has stored for later rounds, by name and in summation order."""
    directory = f"{version:04}/{generation}/"
    return {
        key.rpartition("/")[2]: decode_output(ledger.objects[key])
        for key in sorted(ledger.objects)
        if key.startswith((f"versions/{directory}", f"rounds/{directory}answer-"))
    }


def check_retained_inputs(
    ledger: Ledger, version: int, inputs: list[Output], contribution_hash: int
) -> list[tuple[bytes, ...]]:
    """Return the sections of each slice, which must cover every committed contribution once."""
    sections: dict[range, list[bytes]] = {}
    for output in inputs:
        updates = (
            map(remove_request, output.payloads) if ledger.has_working_sets else output.payloads
        )
        sections.setdefault(output.shards, []).extend(updates)
    hashes = {(output.shards, output.contribution_hash) for output in inputs}
    is_complete = (
        [shard for shards in sections for shard in shards] == list(ledger.shards)
        and all(len(payloads) == len(ledger.shards) for payloads in sections.values())
        and sum(value for _, value in hashes) % 2**64 == contribution_hash
    )
    message = f"version {version} is no checkpoint, and a merge input is missing at its commit"
    return (
        list(zip(*sections.values(), strict=True))
        if ledger.require(is_complete, 2, message)
        else []
    )


def merge_toy_slice(ledger: Ledger, parent: bytes, sections: tuple[bytes, ...]) -> bytes:
    """Return the parameters that follow `parent` in the trace model or the sum model."""
    if ledger.history.has_trace_model:
        return parent + b"".join(sections)
    addends = (*sections, xxhash.xxh3_64_digest(parent))
    total = sum(int.from_bytes(addend, "little") for addend in addends)
    return parent + (total % 2**64).to_bytes(8, "little")
