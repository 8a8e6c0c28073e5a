"""Which rows `data.holdout_fraction` holds out.

A file is a sequence of equal blocks: single rows of Parquet, or byte ranges of uncompressed text,
to which the rows that start in them belong. The blocks form strata of `1 / fraction`, and one
pseudorandom block of each stratum is held out. So the choice follows from the file's name and a
row's position alone: not from values, other files, shards or batches (journal/holdout-fraction.md).
"""

import math
import re
from typing import NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.data.schema import Schema

TEXT_BLOCK_SIZE = 64
LARGE_TEXT_STRATUM_SIZE = 4 << 20
"""Of a large plain file, evaluation downloads only the held-out blocks, with one request each."""

_PARTITION_DIRECTORY = re.compile(r".+=.*|[\d-]+")


class HoldoutSplit(NamedTuple):
    """The rows of one file that a dataset reads. Positions are row indices or byte offsets."""

    seed: int
    fraction: float
    block_size: int
    is_holdout: bool

    def list_bounds(self, start: int, end: int) -> NDArray[np.int64]:
        """Return the start and the end of each selected range within `start` to `end`, in order."""
        first = max(0, math.floor(start // self.block_size * self.fraction) - 1)
        last = math.ceil(end / self.block_size * self.fraction)
        strata = np.arange(first, last + 1)
        # A fraction too small for 64-bit positions selects none of a file's blocks.
        limits = np.minimum(np.ceil(strata / self.fraction), 2.0**62 / self.block_size)
        limits = limits.astype(np.int64)
        choices = _mix_bits(strata[:-1].astype(np.uint64) + np.uint64(self.seed))
        blocks = limits[:-1] + choices % np.maximum(np.diff(limits), 1)
        bounds = np.column_stack((blocks, blocks + 1)).ravel() * self.block_size
        held_bounds = np.clip(bounds, start, end)
        return held_bounds if self.is_holdout else np.concatenate(([start], held_bounds, [end]))

    def list_positions(self, start: int, end: int) -> NDArray[np.int64]:
        """Return the selected positions within `start` to `end`, relative to `start`."""
        sizes = np.diff(self.list_bounds(start, end), prepend=start)
        return np.flatnonzero(np.repeat(np.arange(len(sizes)) % 2 == 1, sizes))


def create_split(file_name: str, config: DataConfig, schema: Schema | None) -> HoldoutSplit | None:
    """Return the split of a text file with `schema`, or of a table. None selects all rows."""
    fraction = config.holdout_fraction
    if fraction is None:
        return None
    block_size = 1 if schema is None else TEXT_BLOCK_SIZE
    if schema is not None and schema.has_large_holdout_blocks:
        block_size = math.ceil(LARGE_TEXT_STRATUM_SIZE * fraction)
    # Other directories are left out, so that a copy of the logs has the same holdout.
    *directories, base_name = file_name.split("/")
    key = "/".join([*filter(_PARTITION_DIRECTORY.fullmatch, directories), base_name])
    seed = xxhash.xxh3_64_intdigest(key.encode(errors="surrogateescape"))
    return HoldoutSplit(seed, fraction, block_size, config.is_holdout)


def _mix_bits(values: NDArray[np.uint64]) -> NDArray[np.int64]:
    """SplitMix64, without the sign bit."""
    values = values * np.uint64(0x9E3779B97F4A7C15)
    values = (values ^ (values >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ (values >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return ((values ^ (values >> np.uint64(31))) >> np.uint64(1)).astype(np.int64)
