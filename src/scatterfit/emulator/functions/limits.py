"""The limits of a function, and the arithmetic that enforces its CPU share."""

import re
from dataclasses import dataclass

from scatterfit.config.platform import MAX_LIFETIME_SECONDS
from scatterfit.core.billing import MEMORY_MB_PER_VCPU

MEMORY_MB_RANGE = range(128, 10_240 + 1)
LIFETIME_SECONDS_RANGE = range(1, MAX_LIFETIME_SECONDS + 1)
MAX_EVENT_PAYLOAD_BYTES = 2**20
MAX_SYNCHRONOUS_PAYLOAD_BYTES = 6 * 2**20
CPU_PERIOD_SECONDS = 0.1
"""The longest idle time that earns CPU credit. This is the default period of a CFS quota."""

_FUNCTION_NAME = re.compile(r"[A-Za-z0-9_-]{1,50}-([0-9]{1,9})mb-([0-9]{1,9})s")


@dataclass(frozen=True)
class Function:
    """A function, as its name defines it."""

    name: str
    memory_mb: int
    lifetime_seconds: int

    @property
    def vcpu_count(self) -> float:
        return self.memory_mb / MEMORY_MB_PER_VCPU


def parse_function_name(name: str) -> Function:
    """Invert `get_function_name`. Raise ValueError if Lambda could not have such a function."""
    match = _FUNCTION_NAME.fullmatch(name)
    if match is None:
        raise ValueError("the name must have the form <name>-<memory>mb-<lifetime>s")
    function = Function(name, int(match[1]), int(match[2]))
    for label, value, valid in (
        ("memory_mb", function.memory_mb, MEMORY_MB_RANGE),
        ("lifetime_seconds", function.lifetime_seconds, LIFETIME_SECONDS_RANGE),
    ):
        if value not in valid:
            raise ValueError(f"{label}={value} is outside {valid[0]} to {valid[-1]}")
    return function


class CpuQuota:
    """A token bucket of CPU seconds. An overdraft is repaid in full, however late it is seen.

    On a slow host, work is charged at a multiple, and the process is also suspended for the extra
    time. A quota alone would not slow a process with fewer busy threads than vCPUs.
    """

    def __init__(self, vcpu_count: float, now: float, cpu_seconds: float) -> None:
        self._vcpu_count = vcpu_count
        self._updated_at = now
        self._cpu_seconds = cpu_seconds
        self._balance = vcpu_count * CPU_PERIOD_SECONDS
        self._delay_seconds = 0.0

    def record_usage(self, now: float, cpu_seconds: float, slowdown: float = 1.0) -> bool:
        """Charge for the cumulative `cpu_seconds`, and return whether the process may run."""
        elapsed_seconds = now - self._updated_at
        used_seconds = cpu_seconds - self._cpu_seconds
        balance = self._balance + elapsed_seconds * self._vcpu_count - used_seconds * slowdown
        self._balance = min(balance, self._vcpu_count * CPU_PERIOD_SECONDS)
        busy_seconds = min(used_seconds, elapsed_seconds)
        delay_seconds = self._delay_seconds + busy_seconds * slowdown - elapsed_seconds
        # A suspension lasts until the next check, and the excess counts toward the next one.
        self._delay_seconds = max(delay_seconds, -elapsed_seconds)
        self._updated_at = now
        self._cpu_seconds = cpu_seconds
        return self._balance >= 0 and self._delay_seconds <= 0
