"""Wraps functions of the client and the workers, so that they write a `Trace` to `TMPDIR`.

The emulator passes `TMPDIR` and `PYTHONPATH` on to its workers. A killed worker writes no trace.
"""

import json
import os
import re
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from functools import partialmethod
from pathlib import Path
from typing import Any

import scatterfit
from benchmarks.timeline.traces import (
    CLIENT_INDEX,
    CORES_FILE_NAME,
    Computation,
    Output,
    Request,
    Trace,
    write_trace,
)
from scatterfit.storage import s3
from scatterfit.storage.interface import Location, list_body_parts

Function = Callable[..., Any]

METHODS = {
    "get": "GET",
    "head": "HEAD",
    "create": "PUT",
    "put": "PUT",
    "list_objects": "LIST",
    "list_directories": "LIST",
    "delete": "DELETE",
}
OUTPUT_KEY = re.compile(r"/(?:rounds|versions)/\d+/\d+/([a-z-]+)-\d+$")

_trace = Trace(CLIENT_INDEX, 0.0)
_activity = ContextVar("activity", default=(0, "startup"))
_header_time = ContextVar("header_time", default=0.0)


def trace_client() -> None:
    train = scatterfit.train

    def train_with_trace(*arguments: Any, **options: Any) -> Any:
        with _record_trace(CLIENT_INDEX):
            return train(*arguments, **options)

    scatterfit.train = train_with_trace
    _trace_requests()


def trace_worker() -> None:
    """Also pin the process to the workers' cores, and each invocation to the core of its index."""
    cores = json.loads(Path(tempfile.gettempdir(), CORES_FILE_NAME).read_text())
    os.sched_setaffinity(0, cores)
    from scatterfit.worker import allocator, handler, row_source, timing
    from scatterfit.worker.rounds.tasks import TaskOperations

    handle_event = handler.handle_event

    def handle_pinned_event(payload: dict[str, Any], *arguments: Any) -> Any:
        index = payload["invocation"]["worker_index"]
        for path in Path("/proc/self/task").iterdir():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(path.name), [cores[index % len(cores)]])
        with _record_trace(index):
            return handle_event(payload, *arguments)

    handler.handle_event = handle_pinned_event
    _wrap_method(timing.Timeline, "record_span", _label_span)
    _wrap_method(row_source.StoreRowSource, "_read_batch", _label_decoding)
    _wrap_method(allocator.TrimmingExecutor, "submit", _record_computation)
    _wrap_method(TaskOperations, "write_output", _record_output)
    _trace_requests()


def _wrap_method(owner: type, name: str, wrapper: Function, *arguments: Any) -> None:
    """Make the method call `wrapper(self, original, *arguments, ...)`."""
    setattr(owner, name, partialmethod(wrapper, getattr(owner, name), *arguments))


@contextmanager
def _record_trace(worker_index: int) -> Iterator[None]:
    global _trace
    _trace = Trace(worker_index, time.time())
    start_cpu_seconds = time.process_time()
    try:
        yield
    finally:
        _trace.end_time = time.time()
        _trace.cpu_seconds = time.process_time() - start_cpu_seconds
        write_trace(Path(tempfile.gettempdir()), _trace)


def _trace_requests() -> None:
    receive_body = s3._receive_body

    async def receive_timed_body(result: Any) -> Any:
        _header_time.set(time.time())
        return await receive_body(result)

    s3._receive_body = receive_timed_body
    for name, method in METHODS.items():
        _wrap_method(s3.S3Store, name, _record_request, method)


def _get_subject(location: Location | str) -> str:
    if isinstance(location, str):  # The bucket of a DELETE.
        return "record"
    if location.bucket.startswith("log-") or location.key.startswith("logs/"):
        return "log"
    match = OUTPUT_KEY.search(location.key)
    return match[1] if match else "record"


async def _record_request(
    store: Any, send: Function, method: str, location: Any, *arguments: Any, **options: Any
) -> Any:
    _header_time.set(0.0)
    start_time = time.time()
    byte_count = sum(map(len, list_body_parts(arguments[0]))) if method == "PUT" else 0
    error_name = ""
    try:
        result = await send(store, location, *arguments, **options)
        byte_count += len(result) if method == "GET" else 0
        return result
    except BaseException as error:
        error_name = type(error).__name__
        raise
    finally:
        end_time = time.time()
        times = start_time, _header_time.get() or end_time, end_time
        subject = _get_subject(location)
        _trace.requests.append(Request(method, subject, error_name, *times, byte_count))


@contextmanager
def _label_span(
    timeline: Any, record_span: Function, round_index: int, activity: str
) -> Iterator[None]:
    token = _activity.set((round_index, activity))
    try:
        with record_span(timeline, round_index, activity):
            yield
    finally:
        _activity.reset(token)


async def _label_decoding(source: Any, read_batch: Function, batches: Any) -> Any:
    """Each read is an asyncio task of its own, so the label needs no reset."""
    is_join = all(output.step == "keys" for output in _trace.outputs)
    _activity.set((_activity.get()[0], "decode join" if is_join else "decode training"))
    return await read_batch(source, batches)


def _record_computation(
    executor: Any, submit: Function, function: Function, *arguments: Any
) -> Any:
    label = _activity.get()

    def call_function() -> Any:
        start_seconds = time.thread_time()
        try:
            return function(*arguments)
        finally:
            _trace.computations.append(Computation(*label, time.thread_time() - start_seconds))

    return submit(executor, call_function)


async def _record_output(
    operations: Any, write_output: Function, task: Any, payloads: Any, coverage: Any, *rest: Any
) -> bool:
    is_contribution = task.step == "contribution"
    size = coverage.statistics.row_count if is_contribution else sum(map(len, payloads.views))
    is_stored = None
    try:
        is_stored = await write_output(operations, task, payloads, coverage, *rest)
        return is_stored
    finally:
        owner_index = operations._worker.get_worker_index(task.shard_index)
        _trace.outputs.append(Output(*task, owner_index, is_stored is None, time.time(), size))
