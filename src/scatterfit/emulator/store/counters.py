"""Rate limits and the bill, in memory-mapped files that all server processes share."""

import fcntl
import functools
import mmap
import os
import struct
import time
from enum import IntEnum
from pathlib import Path

from msgspec.structs import replace

from scatterfit.core.billing import RequestCounts, Usage, sum_usage
from scatterfit.emulator.store.settings import StoreSettings


class Counter(IntEnum):
    """The fields of `RequestCounts`, then the store's fields of `Usage`, in their order."""

    PUT = 0
    GET = 1
    LIST = 2
    DELETE = 3
    THROTTLED = 4
    STORED_BYTES = 5
    DOWNLOADED_BYTES = 6
    SHORT_LIVED_BYTES = 7


_COUNTERS = struct.Struct(f"{len(Counter)}q")
_TIME = struct.Struct("d")


def _map_file(path: Path, size: int) -> mmap.mmap:
    """Raise `OSError` on a full disk, where a write to a sparse mapping would cause SIGBUS."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("a+b") as file:
        os.posix_fallocate(file.fileno(), 0, size)
        return mmap.mmap(file.fileno(), size)


class RunCounters:
    """One process's counters for each run. They outlive it."""

    def __init__(self, directory: Path, process_index: int) -> None:
        self._directory = directory
        self._process_index = process_index
        self._get_mapping = functools.lru_cache(maxsize=64)(self._open_mapping)
        self._unsaved: dict[str, memoryview] = {}

    def get_counters(self, run_id: str) -> memoryview:
        """Return counters indexed by `Counter`. They stay in memory while the disk is full."""
        try:
            counters = self._get_mapping(run_id)
        except OSError:
            return self._unsaved.setdefault(run_id, memoryview(bytearray(_COUNTERS.size)).cast("q"))
        for index, count in enumerate(self._unsaved.pop(run_id, ())):
            counters[index] += count
        return counters

    def _open_mapping(self, run_id: str) -> memoryview:
        path = self._directory / "usage" / f"run={run_id}" / str(self._process_index)
        return memoryview(_map_file(path, _COUNTERS.size)).cast("q")


def sync_counters(directory: Path, start_time: float) -> None:
    """Make the counters durable that have changed since the Unix time `start_time`."""
    for path in directory.glob("usage/*/*"):
        if path.stat().st_mtime >= start_time:
            with path.open("rb") as file:
                os.fsync(file)


def read_usage(directory: Path, run_id: str | None) -> Usage:
    """Return the sum over all processes for `run_id`, or for all requests if it is None."""
    usages = []
    for path in directory.glob(f"usage/run={'*' if run_id is None else run_id}/*"):
        values = _COUNTERS.unpack(path.read_bytes().ljust(_COUNTERS.size, b"\0"))
        requests = RequestCounts(*values[: Counter.STORED_BYTES])
        *sizes, short_lived_bytes = values[Counter.STORED_BYTES :]
        usages.append(replace(Usage(requests, *sizes), short_lived_bytes=short_lived_bytes))
    return sum_usage(usages)


class RateLimiter:
    """A token bucket, stored as the time at which it will be full again."""

    def __init__(self, path: Path, requests_per_second: float, burst_seconds: float) -> None:
        self._state = _map_file(path, _TIME.size)
        self._lock_file = path.open("rb")
        self._interval_seconds = 1 / requests_per_second
        self._burst_seconds = max(burst_seconds, self._interval_seconds)

    def admit_request(self, now: float, token_count: int = 1) -> bool:
        """Take tokens at the monotonic time `now`, or return False if there is none at all."""
        fcntl.flock(self._lock_file, fcntl.LOCK_EX)
        try:
            debt_seconds = max(_TIME.unpack(self._state)[0] - now, 0)
            if debt_seconds + self._interval_seconds > self._burst_seconds:
                return False
            debt_seconds += token_count * self._interval_seconds
            _TIME.pack_into(self._state, 0, now + debt_seconds)
            return True
        finally:
            fcntl.flock(self._lock_file, fcntl.LOCK_UN)


class BucketLimits:
    """The read and write rate limits of every bucket."""

    def __init__(self, directory: Path, settings: StoreSettings) -> None:
        self._directory = directory / "volatile" / "limits"
        self._settings = settings
        self._get_limiter = functools.lru_cache(maxsize=128)(self._open_limiter)

    def admit_request(self, bucket: str, is_read: bool, token_count: int) -> bool:
        """Return whether the request is within the rate limit of `bucket`."""
        try:
            limiter = self._get_limiter(bucket, is_read)
        except OSError:  # A full disk must not prevent the requests that free it.
            return True
        return limiter is None or limiter.admit_request(time.monotonic(), token_count)

    def _open_limiter(self, bucket: str, is_read: bool) -> RateLimiter | None:
        rate = self._settings.reads_per_second if is_read else self._settings.writes_per_second
        if rate is None:
            return None
        path = self._directory / f"{bucket}.{'read' if is_read else 'write'}"
        return RateLimiter(path, rate, self._settings.burst_seconds)
