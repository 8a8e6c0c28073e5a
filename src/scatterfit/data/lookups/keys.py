"""Converts the key and time columns of rows and of lookup tables to comparable integers."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from scatterfit.core.input_files import TimeKind
from scatterfit.data.arrow.columns import STRING_TYPES, ColumnTypeError, replace_views, view_numbers
from scatterfit.data.arrow.row_keys import hash_keys
from scatterfit.data.arrow.row_times import convert_times, rank_times
from scatterfit.data.date_notations import parse_partition_time
from scatterfit.kernels.arithmetic import mix_bits
from scatterfit.kernels.decorators import kernel

Integers = NDArray[np.int64]
Keys = NDArray[np.int64]
"""Shape (row_count, 3), C order. `HIGH` and `LOW` are 62 and 32 bits of the key's hash, and `TIME`
is in the order of the times. `HIGH` is positive, or 0 if the key or a needed time is missing."""

HIGH, LOW, TIME = range(3)
HIGH_BIT_COUNT = 63
NO_TIME = -(2**63)
MIN_TIME = NO_TIME + 1
"""The time of a table row without versions, which is valid for all rows."""
MAX_TIME = 2**63 - 1
"""The time of a row that gets the latest version."""
MAX_INSTANT = 9 * 10**18
"""Instants are nanoseconds, clipped to the years 1685 to 2255, which leaves room for a delay."""
MIN_EPOCH_NUMBER = 1e7
MIN_UNIT_RATIO = 20
"""Epoch seconds are about 90 times a date such as 20260301, and other units differ by more."""

_NA_HASH = (0x9E3779B97F4A7C15, 0xC2B2AE3D27D4EB4F)


class KeyColumnError(Exception):
    """One column of a key has a type or a value that cannot be a key."""

    def __init__(self, column_index: int, cause: str) -> None:
        super().__init__(cause)
        self.column_index = column_index


def compute_keys(arrays: Sequence[pa.Array], times: Integers | int) -> Keys:
    """Return the keys of the columns `arrays`, which match by value as those of the label join."""
    keys = np.zeros((len(arrays[0]), 3), np.int64)
    keys[:, HIGH] = 1
    keys[:, TIME] = times
    for index, array in enumerate(arrays):
        try:
            _absorb_hashes(keys, _hash_column(_convert_key_type(array)))
        except ColumnTypeError as error:
            raise KeyColumnError(index, str(error)) from None
    return keys


def _hash_column(array: pa.Array) -> NDArray[np.uint64]:
    """Unlike a row id, the key `NA` is not missing, because it names a country and a region."""
    hashes = hash_keys(array)
    kind = array.type.value_type if pa.types.is_dictionary(array.type) else array.type
    if kind in STRING_TYPES and len(hashes) - np.count_nonzero(hashes[:, 0]) > array.null_count:
        rows = np.flatnonzero(hashes[:, 0] == 0)
        texts = replace_views(array).take(rows).cast(pa.large_binary())
        is_code = pc.equal(texts, b"NA").fill_null(False).to_numpy(zero_copy_only=False)
        hashes[rows[is_code]] = _NA_HASH
    return hashes


def _convert_key_type(array: pa.Array) -> pa.Array:
    """A part of a composite key is often a day or a flag, which matches its usual text."""
    kind = array.type.value_type if pa.types.is_dictionary(array.type) else array.type
    if pa.types.is_date(kind) or pa.types.is_boolean(kind):
        return array.cast(kind).cast(pa.string())
    return array


@kernel
def _absorb_hashes(keys: Keys, hashes: NDArray[np.uint64]) -> None:
    """Mixing the earlier columns makes the result depend on the order of the columns."""
    for row in range(len(keys)):
        is_missing = (hashes[row, 0] | hashes[row, 1]) == 0 or keys[row, TIME] == NO_TIME
        if is_missing or keys[row, HIGH] == 0:
            keys[row, HIGH] = 0
            keys[row, LOW] = 0
            continue
        high = mix_bits(np.uint64(keys[row, HIGH])) + hashes[row, 0]
        low = mix_bits(np.uint64(keys[row, LOW]) + high) + hashes[row, 1]
        keys[row, HIGH] = np.int64(high >> np.uint64(1)) | 1
        keys[row, LOW] = np.int64(low >> np.uint64(32))


def convert_key_times(
    array: pa.Array, kind: TimeKind, is_partition: bool = False
) -> tuple[Integers, NDArray[np.bool_]]:
    """Return the `TIME` of each value or `NO_TIME`, and whether each is missing or has `kind`.

    `is_partition` says that all values are the text of one directory, in which digits such as
    20260301 are a date.
    """
    times, is_valid = convert_times(array, kind)
    may_be_date = is_partition and kind == "instant" and not is_valid.all()
    if may_be_date and (bounds := parse_partition_time(str(array[0].as_py()))):
        times[:] = bounds[0]
        is_valid[:] = True
    is_missing = np.isnan(times)
    if kind == "number":
        integers = rank_times(array, times)
    else:
        integers = _convert_instants(array, np.where(is_missing, 0, times))
    return np.where(is_missing, NO_TIME, integers), is_valid


def _convert_instants(array: pa.Array, microseconds: NDArray[np.float64]) -> Integers:
    """Rounding nanoseconds would let a version reach a row that precedes it."""
    kind = array.type.value_type if pa.types.is_dictionary(array.type) else array.type
    if pa.types.is_timestamp(kind) and kind.unit == "ns":
        nanoseconds: Integers = view_numbers(array.cast(kind).view(pa.int64()))
        return nanoseconds.clip(-MAX_INSTANT, MAX_INSTANT)
    limit = MAX_INSTANT // 1000
    return 1000 * microseconds.clip(-limit, limit).astype(np.int64)


def find_finer_epoch(array: pa.Array, max_time: int) -> float | None:
    """Return the least of the plain numbers `array`, if they have a finer unit than a table.

    `max_time` is the `TIME` of its latest version. Small numbers are counters and have no unit.
    """
    numbers = convert_times(array, "number")[0]
    number = float(np.fmin.reduce(numbers, initial=np.inf))
    if max_time <= 0 or not MIN_EPOCH_NUMBER <= number < np.inf:
        return None
    limit = convert_key_times(pa.array([number / MIN_UNIT_RATIO]), "number")[0][0]
    return number if max_time < limit else None


def detect_time_kind(array: pa.Array, is_partition: bool = False) -> TimeKind | None:
    """Return the kind of the times in `array`, or None if it has none."""
    kinds: tuple[TimeKind, ...] = ("instant", "number")
    for kind in kinds:
        if (convert_key_times(array, kind, is_partition)[0] != NO_TIME).any():
            return kind
    return None
