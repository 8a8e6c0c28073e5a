"""Lists the keys of nested JSON objects, with which serving tells a renamed key from a rare one."""

import json
from collections.abc import Iterator

import numpy as np
from numpy import uint64
from numpy.typing import NDArray

from scatterfit.core.profile import ObservedValues
from scatterfit.data.features.value_kernels import hash_token
from scatterfit.data.formats.delimited.text_kernels import get_address
from scatterfit.data.formats.jsonl.json_kernels import Bytes, Integers
from scatterfit.data.formats.jsonl.json_syntax import (
    CLOSE_BRACE,
    MAX_DEPTH,
    OPEN_BRACE,
    QUOTE,
    skip_colon,
    skip_string,
)
from scatterfit.data.json_paths import MAX_KEY_COUNT, is_map, list_paths
from scatterfit.kernels.arithmetic import mix_bits
from scatterfit.kernels.decorators import inline_kernel_without_refcounts, kernel
from scatterfit.kernels.intrinsics import load_byte

MAX_PATH_LENGTH = 256
_SLOT_COUNT = 8 * MAX_KEY_COUNT
_MAX_PROBE_COUNT = 8


def observe_keys(name: str, text: Bytes, spans: Integers) -> ObservedValues:
    """Return the dotted keys inside the valid values `spans` of the column `name`.

    The search ends once they are those of a map.
    """
    keys: set[str] = set()
    for value in iterate_new_values(text, spans):
        paths = list_paths(value)
        keys.update(path for path in paths if len(path) <= MAX_PATH_LENGTH and path.isprintable())
        if is_map(keys):
            break
    return ObservedValues("json_keys", name, keys)


def iterate_new_values(text: Bytes, spans: Integers) -> Iterator[object]:
    """Parse each of the valid values `spans` that has a path of keys which no earlier one has."""
    known_hashes = np.zeros(_SLOT_COUNT, uint64)
    row = -1
    while (row := _find_new_path(text, spans, row + 1, known_hashes)) < len(spans):
        start, end = divmod(int(spans[row]), 1 << 32)
        yield json.loads(str(text.data[start:end], "utf-8", "replace"), parse_int=str)


@inline_kernel_without_refcounts
def _add_hash(table: NDArray[uint64], path_hash: uint64) -> bool:
    """Return whether `table` lacked the hash."""
    for offset in range(_MAX_PROBE_COUNT):
        slot = (path_hash + uint64(offset)) % uint64(_SLOT_COUNT)
        if table[slot] == path_hash:
            return False
        if table[slot] == 0:
            table[slot] = path_hash
            break
    return True


@kernel
def _find_new_path(text: Bytes, spans: Integers, first_row: int, table: NDArray[uint64]) -> int:
    """Return the next row with a path of keys whose hash `table` lacks, and add its hashes."""
    base = get_address(text)
    path_hashes = np.ones(MAX_DEPTH + 2, uint64)
    for row in range(first_row, len(spans)):
        address = base + (spans[row] >> 32)
        end = base + (spans[row] & 0xFFFFFFFF)
        depth = 0
        is_new = False
        while address < end:
            byte = load_byte(address)
            if byte != QUOTE:
                depth += int(byte == OPEN_BRACE) - int(byte == CLOSE_BRACE)
                address += 1
                continue
            start = address
            address = skip_string(start)
            value = skip_colon(address)
            if depth > 0 and value > 0:
                key_hash = hash_token(0, start + 1, address - 1)
                path_hash = mix_bits(path_hashes[depth - 1] + key_hash)
                path_hashes[depth] = path_hash
                is_added = _add_hash(table, path_hash)
                is_new = is_new or is_added
                address = value
        if is_new:
            return row
    return len(spans)
