"""The parameters of synthetic streams. Importing this module does not import NumPy."""

import datetime
from typing import ClassVar

from scatterfit.config.section import ConfigSection
from scatterfit.synthetic.workload import check_range

FIRST_DAY = datetime.datetime(2026, 3, 2, tzinfo=datetime.UTC)
"""A Monday. The generator counts all times in milliseconds from it."""
HOUR_MS = 3_600_000
DAY_MS = 24 * HOUR_MS
WINDOW_SECONDS = {"clicks": (-300, 3600), "conversions": (-300, 604_800)}
"""The delays, both ends included, at which an event of each stream labels its impression."""


class StreamWorkload(ConfigSection, frozen=True, kw_only=True):
    """The impressions have the indices 0 to `row_count` - 1, in time order."""

    row_count: int = 1_000_000
    """The number of distinct impressions, which `generate_logs` sets. There is a user for every 50,
    and an item for 125."""
    day_count: int = 14
    """The days with impressions. The holdout is from the day after them."""
    seed: int = 0
    """Selects the true model and the rows."""
    conversion_speedup: int = 1
    """Advertisers with an even id get their conversions this many times sooner than the others."""

    sampler_module: ClassVar[str] = "scatterfit.synthetic.streams.tables"
    """Its `SAMPLER` defines the features and the true model."""
    daily_traffic: ClassVar[tuple[int, ...]] = (1,)
    """The relative number of impressions of each day, in a cycle."""

    def __post_init__(self) -> None:
        check_range("day_count", self.day_count, 1, 365)
        check_range("row_count", self.row_count, self.day_count, 10**11)
        check_range("seed", self.seed, 0, 2**32 - 1)
        check_range("conversion_speedup", self.conversion_speedup, 1, 1000)
