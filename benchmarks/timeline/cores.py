"""Samples the kernel's time counters of each core."""

import time
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
import psutil

SAMPLE_INTERVAL_SECONDS = 0.01


class CoreSamples(NamedTuple):
    """The counters are cumulative seconds, indexed by sample and core."""

    times: np.ndarray
    idle: np.ndarray
    iowait: np.ndarray
    steal: np.ndarray

    def compute_increments(self, counter_name: str, core: int, edges: np.ndarray) -> np.ndarray:
        """Return the growth of a counter in each interval between the times `edges`."""
        return np.diff(np.interp(edges, self.times, getattr(self, counter_name)[:, core]))


def sample_cores(is_running: Callable[[], bool]) -> CoreSamples:
    times = []
    samples = []
    while is_running():
        times.append(time.time())
        samples.append(np.array([(c.idle, c.iowait, c.steal) for c in psutil.cpu_times(True)]))
        time.sleep(SAMPLE_INTERVAL_SECONDS)
    return CoreSamples(np.array(times), *np.moveaxis(samples, -1, 0))
