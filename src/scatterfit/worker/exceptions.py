"""Exceptions that steer the worker loop."""


class WorkerExit(Exception):
    """The invocation has nothing left to do. The message is its exit reason."""


class BudgetSpent(Exception):
    """The run's bill has reached `limits.max_cost_usd`."""


class RoundInterrupted(Exception):
    """The round was committed by others, or continues in another generation."""


class RoundCorrupted(Exception):
    """An uncommitted object of the round is corrupt at rest."""
