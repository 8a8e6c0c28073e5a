"""The exceptions that scatterfit raises. `exit_status` is the command line's exit status."""

INTERRUPTED_EXIT_STATUS = 130


class ScatterfitError(Exception):
    """Base class of all expected failures."""

    exit_status = 1


class InvalidJobError(ScatterfitError):
    """A job file, platform file or argument is invalid."""

    exit_status = 2


class InvalidInputError(ScatterfitError):
    """An input file is missing, empty or malformed. The message names the file."""

    exit_status = 2


class ModelError(ScatterfitError):
    """The computation fails reproducibly, so a retry cannot succeed."""


class CorruptObjectError(ScatterfitError):
    """Stored or transferred bytes do not match their checksum or their expected identity."""


class VersionPrunedError(ScatterfitError):
    """A committed version was deleted by `prune`."""


class RunEndedError(ScatterfitError):
    """A run stalled, failed or was cancelled before it committed the awaited version."""


class EmulatorError(ScatterfitError):
    """An emulator cannot start or does not respond."""


class FunctionError(ScatterfitError):
    """The function platform rejected an invocation."""


class DeploymentError(ScatterfitError):
    """CloudFormation refused a request, or a stack operation failed."""


class StoreError(ScatterfitError):
    """The object store rejected a request, and a retry cannot succeed."""


class ObjectNotFoundError(StoreError):
    """The store answered 404."""


class ObjectExistsError(StoreError):
    """A conditional write got 412 or 409. This does not prove that the key exists."""


class ObjectChangedError(StoreError):
    """A read with `If-Match` got 412."""


class StoreUnavailableError(StoreError):
    """A 5xx, a timeout or a broken connection. A write may have been applied."""


class StoreThrottledError(StoreUnavailableError):
    """The store answered 503 SlowDown."""
