"""The request that `doctor` sends to the function, and the results of both. Imports little."""

from typing import Literal

import msgspec

from scatterfit.core.input_files import InputFile


class Check(msgspec.Struct, frozen=True):
    """One finding of `doctor`."""

    name: str
    """What was checked."""
    state: Literal["ok", "warning", "failed"]
    """A job can run despite a warning."""
    detail: str
    """The measured value, or the cause of the problem."""
    remedy: str | None = None
    """What to do about a warning or a failure."""


class Diagnosis(msgspec.Struct, frozen=True):
    """The result of `doctor`."""

    is_healthy: bool
    """Whether no check has failed."""
    checks: tuple[Check, ...]
    """Each has a `name`, a `state` (`ok`, `warning` or `failed`), a `detail` and a `remedy`."""


class Diagnose(msgspec.Struct, frozen=True, tag="diagnose", omit_defaults=True):
    """What a job needs from the function. It is no `Job`, which another release might refuse."""

    model_type: str = "fm"
    builder: str | None = None
    import_directory: str | None = None
    patterns: tuple[str, ...] = ()
    """The input of a scheduled job, which the function lists itself."""
    files: tuple[InputFile, ...] = ()
    """Some of the files that the client has listed for any other job."""


class FunctionReport(msgspec.Struct, frozen=True):
    versions: dict[str, str]
    checks: tuple[Check, ...]
    cpu_time_factor: float | None = None
    bytes_per_second: float | None = None
