"""Exceptions that steer the worker loop."""

from scatterfit.protocol.phases import Phase


class WorkerExit(Exception):
    """The invocation has nothing left to do. The message is only for its report."""


class RunComplete(WorkerExit):
    """The run needs nothing more from this invocation, because its last round is done."""

    def __init__(self) -> None:
        super().__init__("the run is complete")


class StagesComplete(WorkerExit):
    """The invocation has no task left in its fleet's stages or phase. Another launch follows."""

    def __init__(self) -> None:
        super().__init__("the stages of its fleet are complete")


class BudgetSpent(Exception):
    """The run's bill has reached `limits.max_cost_usd`."""


class PhaseEnded(Exception):
    """The open round continues with a launch for `next_phase`, which is None for the first one."""

    def __init__(self, next_phase: Phase | None) -> None:
        super().__init__()
        self.next_phase = next_phase


class RoundInterrupted(Exception):
    """The round was committed by others, or continues in another generation."""


class RoundCorrupted(Exception):
    """An uncommitted object of the round is corrupt at rest."""
