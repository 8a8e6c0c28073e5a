"""Project the measured CPU times to the main job on rented machines, at list prices.

    python -m benchmarks.peers.projection

A rented core is taken to be as fast as the measured one, and download and training to overlap.
"""

from typing import NamedTuple

from benchmarks.peers.sample import TOTAL_ROW_COUNT
from scatterfit.core.billing import USD_PER_GET

INPUT_BYTES = 400e9
REQUEST_BYTES = 8 * 2**20
DOWNLOAD_BYTES_PER_CPU_SECOND = 750e6
BOOT_SECONDS = 60
SPOT_FRACTION = 1 / 3
CONVERSION_MICROSECONDS = 0.16 + 0.35
"""Per row: scatterfit's parser, then `vowpal_wabbit.format_rows`."""


class Machine(NamedTuple):
    name: str
    core_count: int
    usd_per_core_hour: float
    gigabits_per_second: float
    """The baseline bandwidth, which needs no burst credits."""


class Learner(NamedTuple):
    name: str
    microseconds: float
    """The CPU time per row, from raw text."""
    serial_microseconds: float
    """The part of `microseconds` that one thread must execute."""
    machines: list[Machine]


C7A = [
    Machine(f"c7a.{size}", count, 0.051, count * 25 / 64)
    for size, count in {"large": 2, "xlarge": 4, "2xlarge": 8, "4xlarge": 16, "8xlarge": 32}.items()
]
LARGEST_C7A = Machine("c7a.32xlarge", 128, 0.051, 50)
R7A = [Machine("r7a.32xlarge", 128, 0.076, 50)]
"""Spark caches 39 indices and values per row, at 12 bytes each: 770 GB."""

# docs/results.md has the measurements.
LEARNERS = [
    Learner("scatterfit, sequential", 0.76, 0.6, C7A),
    Learner("scatterfit, reference with 8 shards", 0.94, 0.77 / 8, C7A),
    Learner("scatterfit, reference with ideal scaling", 0.94, 0, [LARGEST_C7A]),
    Learner("Vowpal Wabbit, linear", 6.5 + CONVERSION_MICROSECONDS, 3.4, C7A),
    Learner("Vowpal Wabbit, --rank", 6.4 + CONVERSION_MICROSECONDS, 3.3, C7A),
    Learner("Vowpal Wabbit, -q", 46.1 + CONVERSION_MICROSECONDS, 36.5, C7A),
    Learner("Spark MLlib, linear", 84.0 + CONVERSION_MICROSECONDS, 0, R7A),
]


def project_job(learner: Learner, machine: Machine) -> tuple[float, float]:
    """Return the seconds from boot to the trained model, and the machine's on-demand price."""
    cpu_seconds = learner.microseconds * TOTAL_ROW_COUNT / 1e6
    seconds = BOOT_SECONDS + max(
        (cpu_seconds + INPUT_BYTES / DOWNLOAD_BYTES_PER_CPU_SECOND) / machine.core_count,
        learner.serial_microseconds * TOTAL_ROW_COUNT / 1e6,
        8 * INPUT_BYTES / 1e9 / machine.gigabits_per_second,
    )
    return seconds, seconds * machine.core_count * machine.usd_per_core_hour / 3600


def print_row(learner: Learner, machine: Machine) -> None:
    seconds, usd = project_job(learner, machine)
    request_usd = INPUT_BYTES / REQUEST_BYTES * USD_PER_GET
    prices = f"${usd + request_usd:.2f} | ${usd * SPOT_FRACTION + request_usd:.2f}"
    print(f"| {learner.name} | {machine.name} | {seconds / 60:.0f} min | {prices} |")


def main() -> None:
    print("| Learner | Machine | Time | On demand | Spot |")
    for learner in LEARNERS:
        for machine in learner.machines:
            print_row(learner, machine)
        if learner.name.startswith("Vowpal"):
            parallel = learner._replace(
                name=f"{learner.name}, ideal scaling", serial_microseconds=0
            )
            print_row(parallel, C7A[-1])


if __name__ == "__main__":
    main()
