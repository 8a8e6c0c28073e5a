"""Finds categories such as `2.1` and `2.10`, which are either two versions or one number."""

from collections.abc import Iterable

import numpy as np
from numpy import uint64
from numpy.typing import NDArray

from scatterfit.config.features import FeatureSpec
from scatterfit.core.profile import ObservedValues
from scatterfit.core.rows import ValueSample
from scatterfit.data.features.notations import CLASS_MASK, FRACTION, LONG_FRACTION, get_value_mask
from scatterfit.data.features.profiles import hash_text
from scatterfit.data.features.value_kernels import hash_token, trim_spaces
from scatterfit.errors import InvalidInputError
from scatterfit.kernels.decorators import inline_kernel, kernel
from scatterfit.kernels.intrinsics import load_byte

MAX_FRACTION_COUNT = 512
"""Of each column, the shortest ones are compared."""

_POINT, _ZERO, _NINE = b".09"
_MAX_FRACTION_SIZE = 24
_CACHE_SIZE = 8192


def list_watched_names(features: FeatureSpec, samples: Iterable[ValueSample]) -> list[str]:
    """Return the columns whose fractions a batch with these `value_samples` reports."""
    sampled_names = (
        sample.name
        for sample in samples
        if not sample.is_numeric and (sample.flags & (FRACTION | LONG_FRACTION)).any()
    )
    return list(dict.fromkeys([*features.fractions, *sampled_names]))


def observe_fractions(
    name: str, offsets: NDArray[np.int64], data: NDArray[np.uint8]
) -> ObservedValues:
    """Return the distinct fractions among the strings of the column `name`."""
    bounds = _find_fractions(offsets, data).tolist()
    return ObservedValues("fractions", name, {str(data.data[i:j], "ascii") for i, j in bounds})


def check_fractions(features: FeatureSpec) -> None:
    """Raise `InvalidInputError` if two of `FeatureSpec.fractions` may be wrongly merged.

    Those are equal numbers, or numbers of equal length. Others differ in their writers' precision.
    A column with a value such as `2.05` pads its decimals, so its `2.1` is no first version.
    """
    for name, texts in features.fractions.items():
        has_decimals = any(".0" in text for text in texts)
        mask = get_value_mask(features, name, refuses_lists=False) & ~CLASS_MASK
        first_texts: dict[object, str] = {}
        for text in texts:
            hashes = (hash_text(0, text.encode(), mask), hash_text(1, text.encode(), mask))
            for key in (len(text),) if has_decimals else (text.strip("0"), len(text)):
                if (other := first_texts.setdefault((hashes, key), text)) != text:
                    raise InvalidInputError(
                        f"column {name!r} has both {other} and {text} in data.train or in the "
                        f'warm-start chain. Set data.spellings."{name}" to "distinct" if they are '
                        'two values, such as versions, or to "equal" if they are one number'
                    )


@inline_kernel
def _is_fraction(start: int, end: int) -> bool:
    """Return whether a token has only digits and one point, and is no whole number."""
    point_count = 0
    is_whole = True
    for address in range(start, end if end - start <= _MAX_FRACTION_SIZE else start):
        byte = load_byte(address)
        if byte != _POINT and not _ZERO <= byte <= _NINE:
            return False
        point_count += byte == _POINT
        is_whole &= point_count == 0 or byte <= _ZERO
    return point_count == 1 and not is_whole


@kernel
def _find_fractions(offsets: NDArray[np.int64], data: NDArray[np.uint8]) -> NDArray[np.int64]:
    """Return the start and the end of each fraction, without most repetitions."""
    base = int(np.int64(data.ctypes.data))
    recent_keys = np.zeros(_CACHE_SIZE, uint64)
    bounds = np.empty((len(offsets), 2), np.int64)
    count = 0
    for row in range(len(offsets) - 1):
        start, end = trim_spaces(base + offsets[row], base + offsets[row + 1])
        key = hash_token(0, start, end) << uint64(32) | hash_token(1, start, end)
        if recent_keys[key % uint64(_CACHE_SIZE)] != key:
            recent_keys[key % uint64(_CACHE_SIZE)] = key
            bounds[count, 0], bounds[count, 1] = start - base, end - base
            count += _is_fraction(start, end)
    return bounds[:count]
