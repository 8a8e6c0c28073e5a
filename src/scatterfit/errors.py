"""The exceptions that scatterfit raises. `exit_status` is the command line's exit status."""

FAILED_CHECK_EXIT_STATUS = 4
INTERRUPTED_EXIT_STATUS = 130


class ScatterfitError(Exception):
    """Base class of all expected failures."""

    exit_status = 1

    def __reduce__(self) -> tuple[object, ...]:
        """Unpickle without calling `__init__`, whose parameters may differ from `args`."""
        return Exception.__new__, (type(self), *self.args), vars(self)


class InvalidJobError(ScatterfitError):
    """A job file, platform file or argument is invalid."""

    exit_status = 2


class InvalidInputError(ScatterfitError):
    """An input file is missing, empty or malformed. The message names the file."""

    exit_status = 2


class InputUnavailableError(InvalidInputError):
    """An input file of a run was deleted or replaced. Restoring it lets the run resume."""


class WorkerImageError(ScatterfitError):
    """The installed code cannot compute a run: its kernel version differs, or it lacks a module."""


class MemoryLimitError(ScatterfitError):
    """Decoding an input file needs more memory than the function has."""

    def __init__(self, message: str, required_memory_mb: int) -> None:
        super().__init__(message)
        self.required_memory_mb = required_memory_mb


class ModelError(ScatterfitError):
    """The computation fails reproducibly, so a retry cannot succeed."""


class IncomparableModelsError(ModelError):
    """By their specs alone, no process can score both of two models."""


class CorruptObjectError(ScatterfitError):
    """Stored or transferred bytes do not match their checksum or their expected identity."""


class DamagedVersionError(CorruptObjectError):
    """An object of a committed version is corrupt or missing. `resume` computes it again."""

    def __init__(
        self, run_id: str, version: int, cause: str, round_index: int | None = None
    ) -> None:
        super().__init__(run_id, version, cause, round_index)
        self.run_id = run_id
        self.version = version
        self.cause = cause
        self.round_index = version if round_index is None else round_index
        """The round that wrote the object: any from the version's checkpoint on."""

    def __str__(self) -> str:
        return (
            f"version {self.version} of run {self.run_id} is damaged: {self.cause}; "
            "`scatterfit resume` of that run repairs it"
        )


class ReplayMismatchError(CorruptObjectError):
    """A round that was computed again does not have the committed digests."""


class RepairError(ScatterfitError):
    """A run has succeeded, and its damaged final version could not be computed again."""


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


class BucketNotFoundError(StoreError):
    """The store answered NoSuchBucket."""


class ObjectNotFoundError(StoreError):
    """The store answered 404."""


class ObjectExistsError(StoreError):
    """A conditional write got 412 or 409. This does not prove that the key exists."""


class ObjectChangedError(StoreError):
    """A read with `If-Match` got 412."""


class StoreUnavailableError(StoreError):
    """A 5xx, a timeout or a broken connection. A write may have been applied."""


class ObjectMissingError(StoreUnavailableError):
    """The store answers, but with 404 for an object that is known to have been written."""


class StoreThrottledError(StoreUnavailableError):
    """The store answered 503 SlowDown."""
