"""What a traced process records. Times are Unix seconds."""

from pathlib import Path
from typing import NamedTuple

import msgspec

CLIENT_INDEX = -1
CORES_FILE_NAME = "worker-cores.json"


class Request(NamedTuple):
    """One attempt of a store request."""

    method: str
    subject: str
    """`log`, `record`, or the step of a task's output."""
    error: str
    """The name of the exception's class, or empty."""
    start_time: float
    header_time: float
    """When the body of a GET began. Otherwise `end_time`."""
    end_time: float
    byte_count: int


class Computation(NamedTuple):
    """One call in a thread of the worker."""

    round_index: int
    activity: str
    cpu_seconds: float


class Output(NamedTuple):
    """One attempt to store the output of a task."""

    round_index: int
    step: str
    shard_index: int
    owner_index: int
    """The worker that normally runs the task."""
    is_interrupted: bool
    end_time: float
    work_size: int
    """The rows of a contribution, and the payload bytes of any other output."""


class Trace(msgspec.Struct):
    """One invocation of a worker, or the client's call of `train`."""

    worker_index: int
    start_time: float
    end_time: float = 0.0
    cpu_seconds: float = 0.0
    requests: list[Request] = []
    computations: list[Computation] = []
    outputs: list[Output] = []


def write_trace(directory: Path, trace: Trace) -> None:
    path = directory / f"{trace.worker_index}-{trace.start_time}.trace"
    path.write_bytes(msgspec.msgpack.encode(trace))


def read_traces(directory: Path) -> list[Trace]:
    """Return the client's trace, and then the workers' by index."""
    paths = directory.glob("*.trace")
    traces = [msgspec.msgpack.decode(path.read_bytes(), type=Trace) for path in paths]
    return sorted(traces, key=lambda trace: trace.worker_index)
