"""The emulator's record of invocations. A takeover hides a crash from the run's result."""

import msgspec

from scatterfit.emulator.functions.ledger import InvocationRecord

LEDGER_NAME = "invocations.jsonl"
FAILED_OUTCOMES = {"error", "crashed", "timeout", "out_of_memory"}


def list_failed_invocations(directory):
    """Return the outcome and the error of each failed invocation of emulators below `directory`."""
    decoder = msgspec.json.Decoder(InvocationRecord)
    return [
        (record.outcome, record.error_message)
        for path in directory.rglob(LEDGER_NAME)
        for record in decoder.decode_lines(path.read_bytes())
        if record.outcome in FAILED_OUTCOMES
    ]


def check_no_failed_invocations(directory):
    """Assert that an emulator below `directory` ran invocations, and that none of them failed."""
    assert any(path.stat().st_size for path in directory.rglob(LEDGER_NAME))
    assert list_failed_invocations(directory) == []
