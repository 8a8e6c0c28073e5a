"""The kernel that parses the text of `data.time`."""

import numpy as np
from numpy.typing import NDArray

from scatterfit.data.features.time_kernels import INSTANT, parse_time
from scatterfit.data.features.value_kernels import trim_spaces
from scatterfit.kernels.decorators import kernel


@kernel
def parse_instants(offsets: NDArray[np.int64], data: NDArray[np.uint8]) -> NDArray[np.float64]:
    """Return the microseconds since 1970, rounded down, or NaN for a string that has no date."""
    base = int(np.int64(data.ctypes.data))
    times = np.empty(len(offsets) - 1, np.float64)
    for row in range(len(times)):
        start, end = trim_spaces(base + offsets[row], base + offsets[row + 1])
        kind, seconds, nanoseconds = parse_time(start, end)
        times[row] = seconds * 1_000_000 + nanoseconds // 1000 if kind == INSTANT else np.nan
    return times
