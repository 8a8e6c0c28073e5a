"""Failure records: the latest failure of each kind, from which a stall gets its cause."""

from typing import Literal, NamedTuple

import msgspec

from scatterfit.errors import CorruptObjectError
from scatterfit.protocol.keys import KeyLayout
from scatterfit.protocol.records import encode_record, read_record
from scatterfit.protocol.run import Run
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location

MAX_MESSAGE_LENGTH = 600


class Failure(msgspec.Struct, frozen=True):
    kind: Literal["worker", "invocation", "quota", "computation", "lifetime"]
    """`worker`: an exception, or a request that is being retried. `invocation`: the platform ended
    or rejected an invocation. `quota`: an invocation had to wait for the concurrency quota.
    `computation`: a busy worker showed no progress for half the stall timeout.
    `lifetime`: an invocation was still busy with its first task when its lifetime ended."""
    message: str
    exceeded_memory_mb: int | None = None
    """The size of an invocation that the platform killed for its memory."""


class TimedFailure(NamedTuple):
    time: float
    failure: Failure


QUOTA_FAILURE = Failure(
    "quota", "invocations wait for the concurrency quota: raise it, or lower workers.count"
)


def create_invocation_failure(error_document: bytes | str, memory_mb: int) -> Failure:
    """Return the failure that Lambda's response to a failed invocation describes."""
    try:
        fields = msgspec.json.decode(error_document, type=dict[str, object])
        message = f"{fields.get('errorType', 'Error')}: {fields.get('errorMessage', '')}"
    except (msgspec.DecodeError, UnicodeDecodeError):  # The emulator truncates long documents.
        message = repr(error_document)
    message = message[:MAX_MESSAGE_LENGTH]
    # Lambda also reports an out-of-memory kill as an exit by SIGKILL.
    if "Runtime.OutOfMemory" in message or "signal: killed" in message:
        advice = f"raise workers.memory_mb = {memory_mb}"
        return Failure("invocation", f"a worker ran out of memory ({message}): {advice}", memory_mb)
    return Failure("invocation", f"an invocation failed ({message})")


def create_lifetime_failure(lifetime_seconds: float) -> Failure:
    """Return the failure of an invocation whose successor has to repeat its only task."""
    return Failure(
        "lifetime",
        f"a task did not finish within workers.lifetime_seconds = {lifetime_seconds}: raise it, "
        "or shorten the tasks with a larger training.shard_count or training.round_count",
    )


async def write_failure(client: StoreClient, keys: KeyLayout, failure: Failure) -> None:
    await client.put(keys.get_failure(failure.kind), encode_record(failure))


async def read_failures(run: Run) -> list[TimedFailure]:
    """Return the readable failure records, with the store's time of each."""
    prefix = run.keys.failure_prefix
    failures = []
    for info in await run.client.list_objects(prefix):
        try:
            failure = await read_record(run.client, Location(prefix.bucket, info.key), Failure)
        except CorruptObjectError:
            continue
        if failure is not None:
            failures.append(TimedFailure(info.modified_time, failure))
    return failures


def list_latest_messages(failures: list[TimedFailure], min_time: float) -> list[str]:
    """Return the message of the latest failure of each kind since `min_time`."""
    ordered = sorted(failures, key=lambda item: item.time)
    messages = {failure.kind: failure.message for time, failure in ordered if time >= min_time}
    return list(messages.values())
