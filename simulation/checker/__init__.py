"""Checks a history against the five promises. It imports nothing from `scatterfit`."""

from simulation.checker.ledger import Ledger, Violation
from simulation.checker.reads import (
    check_liveness,
    check_status_reads,
    check_verification,
    check_version_reads,
)
from simulation.checker.writes import replay_writes
from simulation.history import History


def check_history(history: History) -> list[Violation]:
    """Return every violation in `history`, those of the writes first."""
    ledger = Ledger(history)
    replay_writes(ledger)
    if ledger.require(ledger.spec, 2, f"the history has no spec of run {history.run_id}"):
        check_status_reads(ledger)
        check_version_reads(ledger)
        check_verification(ledger)
    check_liveness(ledger)
    return ledger.violations
