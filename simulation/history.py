"""The history of one run: what workers, clients and readers sent and received.

All times are seconds on one clock. The file format is the MessagePack encoding of `History`.
"""

from pathlib import Path
from typing import Literal

import msgspec

Method = Literal["create", "put", "delete", "get", "head", "list"]


class Request(msgspec.Struct, kw_only=True, gc=False):
    """One store request. A deletion of several keys is one `Request` per key."""

    agent: str
    """The invocation or client that sent it, or "" if that is unknown."""
    method: Method
    """`create` is a PUT with `If-None-Match: *`."""
    bucket: str
    key: str
    time: float
    """When the store executed or refused it."""
    status: int
    """What the store did, whatever it answered: 200 for every request that it applied."""
    body: bytes | None = None
    """The bytes of an applied `create` or `put`, as they were sent."""


class StatusRead(msgspec.Struct, kw_only=True):
    """The state of the run, as the product reported it to a client."""

    agent: str
    start_time: float
    end_time: float
    state: str
    version: int
    model_digest: str | None = None
    reason: str | None = None


class VersionRead(msgspec.Struct, kw_only=True):
    """A version that the product gave to a reader. One agent asks for ascending versions."""

    agent: str
    end_time: float
    version: int
    parameter_checksums: list[str] | None
    """The XXH3-128 hex digest of each slice's parameters, or None if it could not be read."""
    is_damaged: bool = False
    """Whether a version that could not be read was reported as damaged, and not as pruned."""


class Damage(msgspec.Struct, kw_only=True):
    """An object that a fault changed, deleted or hid at rest. No request shows this."""

    key: str
    time: float


class History(msgspec.Struct, kw_only=True):
    run_id: str
    requests: list[Request] = []
    """In the order of execution for each key, and by time. Reads may be omitted."""
    damage: list[Damage] = []
    status_reads: list[StatusRead] = []
    version_reads: list[VersionRead] = []
    reference_digest: str | None = None
    """The model digest of the single-machine run, if the model is deterministic."""
    expected_answers: dict[int, list[bytes]] = {}
    """For the round of each keyed exchange, what each of its sources must get."""
    has_trace_model: bool = False
    """Whether the parameters are those of `models.TraceModel`."""
    has_toy_model: bool = False
    """Whether they are those of `models.TraceModel` or `models.SumModel`."""
    reference_checksums: list[list[str]] = []
    """For each slice of a real model, its parameters after each merge of the single-machine run."""
    visibility_delay_seconds: float = 0.0
    """The longest time for which the store hid a new object from reads."""
    final_state: str | None = None
    """The last state that the submitting client saw, or None if it never saw the run end."""
    final_reason: str | None = None
    expected_states: tuple[str, ...] = ("succeeded",)
    stall_reasons: list[str] = []
    """The stalls after which the client resumed the run."""
    may_stall: bool = True
    """False if the faults were too mild to justify a stall."""
    verify_problems: list[str] = []
    """What `verify` reported after the run had succeeded, and after `resume` had repaired it."""
    export_errors: list[str] = []
    """Why the model could not be read, although `verify` had passed or `resume` had repaired it."""
    running_agents: list[str] = []
    """Workers that were still billed long after the run ended."""
    limit_violations: list[str] = []
    """Bills and stall reports that missed the limits of the job."""
    errors: list[str] = []
    """Exceptions that no fault justifies."""


def write_history(history: History, path: Path) -> None:
    path.write_bytes(msgspec.msgpack.encode(history))


def read_history(path: Path) -> History:
    return msgspec.msgpack.decode(path.read_bytes(), type=History)
