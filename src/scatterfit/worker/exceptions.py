"""Exceptions that steer the worker loop."""


class WorkerExit(Exception):
    """The invocation has nothing left to do. The message is only for its report."""


class RunComplete(WorkerExit):
    """The run needs nothing more from this invocation, because its last round is done."""

    def __init__(self) -> None:
        super().__init__("the run is complete")


class StagesComplete(WorkerExit):
    """The invocation has no task left in the stages of its fleet, and another fleet follows."""

    def __init__(self) -> None:
        super().__init__("the stages of its fleet are complete")


class BudgetSpent(Exception):
    """The run's bill has reached `limits.max_cost_usd`."""


class RoundInterrupted(Exception):
    """The round was committed by others, or continues in another generation."""


class RoundCorrupted(Exception):
    """An uncommitted object of the round is corrupt at rest."""
