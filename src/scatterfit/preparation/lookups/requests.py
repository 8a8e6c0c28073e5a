"""A source's requests for the versions of keys, and the versions with which an owner replies.

A source sends one request for each distinct key, so a key that has most rows costs its owner no
more than any other.
"""

import numpy as np
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.core.lookups import NO_ROW
from scatterfit.data.lookups.keys import HIGH, LOW, MIN_TIME, TIME, Integers, Keys
from scatterfit.kernels.decorators import inline_kernel, kernel
from scatterfit.preparation.lookups.messages import decode_message, encode_message
from scatterfit.preparation.lookups.table import ROW, Versions, sort_versions

Requests = NDArray[np.int64]
"""Shape (key_count, 6), C order, sorted by key: `HIGH`, `LOW`, the `FIRST` and the `LAST` period of
the rows' times, the `MASK` of their blocks and their `COUNT`."""

FIRST, LAST, MASK, COUNT = range(2, 6)
PERIOD_SHIFT = 30
"""Periods of about a second take fewer bits than nanoseconds. Surplus versions are harmless."""
MAX_PENDING_KEY_COUNT = 1 << 18
MIN_MERGED_REQUEST_COUNT = 1 << 20


class RequestCollector:
    """Combines the keys of one lookup. Its memory grows only with the distinct keys."""

    def __init__(self) -> None:
        self._block_index = 0
        self._pending: list[Keys] = []
        self._pending_count = 0
        self._runs: list[Requests] = [np.empty((0, 6), np.int64)]

    def add_keys(self, keys: Keys, block_index: int) -> None:
        if block_index != self._block_index or self._pending_count >= MAX_PENDING_KEY_COUNT:
            self._combine_pending()
        self._block_index = block_index
        self._pending.append(keys)
        self._pending_count += len(keys)

    def finish_requests(self) -> Requests:
        self._combine_pending()
        self._merge_runs()
        return self._runs.pop()

    def _combine_pending(self) -> None:
        if not self._pending:
            return
        keys = np.concatenate(self._pending)
        self._pending, self._pending_count = [], 0
        requests = np.empty((len(keys), 6), np.int64)
        requests[:, :FIRST] = keys[:, :TIME]
        requests[:, FIRST] = requests[:, LAST] = keys[:, TIME] >> PERIOD_SHIFT
        requests[:, MASK] = 1 << self._block_index
        requests[:, COUNT] = 1
        self._runs.append(_combine_requests(requests))
        if sum(map(len, self._runs[1:])) > max(MIN_MERGED_REQUEST_COUNT, len(self._runs[0]) // 2):
            self._merge_runs()

    def _merge_runs(self) -> None:
        requests = np.concatenate(self._runs)
        self._runs.clear()
        self._runs.append(_combine_requests(requests))


def _combine_requests(requests: Requests) -> Requests:
    """Return one request for each valid key."""
    keys = np.zeros((len(requests), 3), np.int64)
    keys[:, :TIME] = requests[:, :TIME]
    order = sort_versions(keys)
    del keys
    return _combine_sorted(requests, order)


@kernel
def _combine_sorted(requests: Requests, order: Versions) -> Requests:
    count = min(1, len(order))
    for index in range(1, len(order)):
        is_same = order[index, HIGH] == order[index - 1, HIGH]
        count += not (is_same and order[index, LOW] == order[index - 1, LOW])
    combined = np.empty((count, 6), np.int64)
    last = -1
    for index in range(len(order)):
        row = order[index, ROW]
        is_same = last >= 0 and combined[last, HIGH] == order[index, HIGH]
        if is_same and combined[last, LOW] == order[index, LOW]:
            combined[last, FIRST] = min(combined[last, FIRST], requests[row, FIRST])
            combined[last, LAST] = max(combined[last, LAST], requests[row, LAST])
            combined[last, MASK] |= requests[row, MASK]
            combined[last, COUNT] += requests[row, COUNT]
        else:
            last += 1
            for column in range(6):
                combined[last, column] = requests[row, column]
    return combined


def assign_owners(high_words: Integers, owner_count: int) -> Integers:
    """Owners have ascending ranges of the keys, so their sorted replies concatenate."""
    return (high_words >> 32) * owner_count >> 31


def encode_requests(requests: Requests) -> bytes:
    """Most keys have one row, whose interval then has the length 0."""
    columns = list(requests.T)
    columns[LAST] = columns[LAST] - columns[FIRST]
    return encode_message(columns)


def decode_requests(data: Buffer) -> Requests:
    requests = np.column_stack(decode_message(data)[0])
    requests[:, LAST] += requests[:, FIRST]
    return requests


def select_versions(versions: Versions, requests: Requests) -> tuple[Versions, Integers]:
    """Return the versions that are valid at any time of a request, and the request of each.

    The first one of each request has `MIN_TIME`, and `NO_ROW` if no version is that early. So a
    reader can tell a miss from a key that nobody has requested.
    """
    bounds = _locate_versions(versions, requests)
    counts = 1 + bounds[:, 2] - bounds[:, 1]
    request_indices = np.repeat(np.arange(len(requests)), counts)
    return _copy_versions(versions, requests, bounds, len(request_indices)), request_indices


@kernel
def _locate_versions(versions: Versions, requests: Requests) -> Integers:
    """Return for each request the row of its first version, and the range of the later ones."""
    bounds = np.empty((len(requests), 3), np.int64)
    start = 0
    for index in range(len(requests)):
        high, low = requests[index, HIGH], requests[index, LOW]
        for column in (1, 2):
            # The first period may begin before a version, whereas the last one is included.
            limit = (requests[index, FIRST] - 1, requests[index, LAST])[column - 1]
            step = 1
            end = start
            while end < len(versions) and not _follows_period(versions, end, high, low, limit):
                start = end + 1
                end += step
                step *= 2
            end = min(end, len(versions))
            while start < end:
                middle = (start + end) >> 1
                if _follows_period(versions, middle, high, low, limit):
                    end = middle
                else:
                    start = middle + 1
            bounds[index, column] = start
        first = bounds[index, 1] - 1
        is_found = first >= 0 and versions[first, HIGH] == high and versions[first, LOW] == low
        bounds[index, 0] = versions[first, ROW] if is_found else NO_ROW
    return bounds


@inline_kernel
def _follows_period(versions: Versions, index: int, high: int, low: int, period: int) -> bool:
    if versions[index, HIGH] != high:
        return bool(versions[index, HIGH] > high)
    if versions[index, LOW] != low:
        return bool(versions[index, LOW] > low)
    return bool(versions[index, TIME] >> PERIOD_SHIFT > period)


@kernel
def _copy_versions(
    versions: Versions, requests: Requests, bounds: Integers, count: int
) -> Versions:
    selected = np.empty((count, 4), np.int64)
    output = 0
    for index in range(len(requests)):
        selected[output, HIGH] = requests[index, HIGH]
        selected[output, LOW] = requests[index, LOW]
        selected[output, TIME] = MIN_TIME
        selected[output, ROW] = bounds[index, 0]
        output += 1
        for version in range(bounds[index, 1], bounds[index, 2]):
            for column in range(4):
                selected[output, column] = versions[version, column]
            output += 1
    return selected
