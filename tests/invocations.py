"""The emulator's record of invocations. A takeover hides a crash from the run's result."""

import msgspec

from scatterfit.emulator.functions.ledger import InvocationRecord

FAILED_OUTCOMES = {"error", "crashed", "timeout", "out_of_memory"}


def check_no_failed_invocations(directory):
    """Assert that the emulator below `directory` ran invocations, and that none of them failed."""
    (path,) = directory.rglob("invocations.jsonl")
    records = msgspec.json.Decoder(InvocationRecord).decode_lines(path.read_bytes())
    assert records
    assert [(r.outcome, r.error_message) for r in records if r.outcome in FAILED_OUTCOMES] == []
