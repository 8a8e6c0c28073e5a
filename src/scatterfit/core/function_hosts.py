"""How fast a function platform adds execution environments, and how fast their hosts are.

The simulation and the emulator share this model. Workers cannot see it, except by timing their
work. The speeds are fitted to three full-size runs of this project on machines that other tenants
shared, and not to Lambda. See journal/real-speeds.md.
"""

import bisect
import math
from random import Random
from statistics import NormalDist
from typing import NamedTuple

NEW_ENVIRONMENT_BURST_COUNT = 1000
NEW_ENVIRONMENTS_PER_SECOND = 100.0
"""Lambda creates at most 1,000 execution environments in 10 s. A warm start does not count."""

SPEED_INTERVAL_SECONDS = 3.0
"""The speeds of a host are constant for this long."""
DRIFT_SECONDS = 15.0
"""The time constant with which the load of a host's other tenants changes."""
PERMANENT_VARIANCE = 0.52
DRIFT_VARIANCE = 0.28
"""A host's load has a variance of 1. The rest of it is independent in each interval."""
MERGE_LOAD_CORRELATION = 0.97
UPLOAD_LOAD_CORRELATION = 0.2

PROBABILITIES = (0.01, 0.1, 0.25, 0.5, 0.75, 0.9, 0.97, 0.99, 0.999)
COMPUTE_QUANTILES = (0.73, 0.83, 0.91, 1.0, 1.11, 1.35, 1.85, 2.45, 4.5)
MERGE_QUANTILES = (0.66, 0.79, 0.88, 1.0, 1.18, 1.45, 2.3, 3.5, 6.0)
"""Below the recorded ones, which include the time that a slow worker's prefetching takes away."""
UPLOAD_QUANTILES = (1.0, 1.0, 1.0, 1.0, 1.14, 1.42, 1.8, 2.05, 3.2)
"""No link is faster than the nominal bandwidth."""
_NORMAL_SCORES = [NormalDist().inv_cdf(probability) for probability in PROBABILITIES]


class ScalingLimit:
    """A token bucket of new execution environments. Times are seconds on a monotonic clock."""

    def __init__(self, now: float) -> None:
        self._token_count = float(NEW_ENVIRONMENT_BURST_COUNT)
        self._update_time = now

    def get_delay_seconds(self, now: float) -> float:
        """Return the time until the next environment may be created, or 0 if it may be now."""
        missing_count = 1 - self._count_tokens(now)
        # A caller that has waited for the delay must not find a rounding error missing.
        return missing_count / NEW_ENVIRONMENTS_PER_SECOND if missing_count > 1e-6 else 0.0

    def record_environment(self, now: float) -> None:
        self._token_count = self._count_tokens(now) - 1
        self._update_time = now

    def _count_tokens(self, now: float) -> float:
        refill_count = (now - self._update_time) * NEW_ENVIRONMENTS_PER_SECOND
        return min(NEW_ENVIRONMENT_BURST_COUNT, self._token_count + refill_count)


class Slowdowns(NamedTuple):
    """The time that work takes, as a multiple of its time on the median host."""

    compute: float = 1.0
    merge: float = 1.0
    """An owner's work on its slice, which suffers more from other tenants than training does."""
    upload: float = 1.0


class HostSpeeds:
    """The slowdowns of one host over time.

    The host's load is a standard normal variable: the sum of a permanent part, a drift and noise.
    Each slowdown is the measured quantile at that load, or at a variable that correlates with it.
    The values depend on `generator` and the host's age, but not on when or how often they are read.
    """

    def __init__(self, generator: Random, start_time: float) -> None:
        self._generator = generator
        self._permanent_load = generator.gauss()
        self._drift = generator.gauss()
        # Hosts that start together must not change their speeds together.
        self._change_time = start_time + generator.uniform(0, SPEED_INTERVAL_SECONDS)
        self._slowdowns = self._draw_slowdowns()

    def get_slowdowns(self, now: float) -> Slowdowns:
        """Return the slowdowns at the time `now`, which must not decrease from call to call."""
        while now >= self._change_time:
            self._change_time += SPEED_INTERVAL_SECONDS
            correlation = math.exp(-SPEED_INTERVAL_SECONDS / DRIFT_SECONDS)
            self._drift = self._draw_correlated(self._drift, correlation)
            self._slowdowns = self._draw_slowdowns()
        return self._slowdowns

    def _draw_slowdowns(self) -> Slowdowns:
        load = (
            math.sqrt(PERMANENT_VARIANCE) * self._permanent_load
            + math.sqrt(DRIFT_VARIANCE) * self._drift
            + math.sqrt(1 - PERMANENT_VARIANCE - DRIFT_VARIANCE) * self._generator.gauss()
        )
        merge_load = self._draw_correlated(load, MERGE_LOAD_CORRELATION)
        upload_load = self._draw_correlated(load, UPLOAD_LOAD_CORRELATION)
        return Slowdowns(
            compute=_interpolate_slowdown(COMPUTE_QUANTILES, load),
            merge=_interpolate_slowdown(MERGE_QUANTILES, merge_load),
            upload=_interpolate_slowdown(UPLOAD_QUANTILES, upload_load),
        )

    def _draw_correlated(self, value: float, correlation: float) -> float:
        """Return a standard normal variable that has `correlation` with the one in `value`."""
        return correlation * value + math.sqrt(1 - correlation**2) * self._generator.gauss()


def estimate_slowest_host(host_count: int) -> float:
    """Return the typical slowdown of the slowest of `host_count` hosts in a task of 10 to 30 s."""
    score = NormalDist().inv_cdf(0.5 ** (1 / host_count))
    deviation = math.sqrt(PERMANENT_VARIANCE + DRIFT_VARIANCE)  # The noise averages out.
    return _interpolate_slowdown(COMPUTE_QUANTILES, deviation * score)


def _interpolate_slowdown(quantiles: tuple[float, ...], load: float) -> float:
    """Interpolate the logarithm of `quantiles`. No slowdown lies outside of the measured range."""
    load = min(max(load, _NORMAL_SCORES[0]), _NORMAL_SCORES[-1])
    index = max(bisect.bisect_left(_NORMAL_SCORES, load), 1)
    low, high = _NORMAL_SCORES[index - 1 : index + 1]
    ratio = quantiles[index] / quantiles[index - 1]
    return quantiles[index - 1] * math.pow(ratio, (load - low) / (high - low))
