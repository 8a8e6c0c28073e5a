"""The parameters of the wide workload. Importing this module does not import NumPy."""

from typing import ClassVar

from scatterfit.synthetic.streams.workload import StreamWorkload

MIN_KEY_COUNT = 64
VERSION_DELAY_SECONDS = 300
"""The time after which a user's version takes effect."""


class WideWorkload(StreamWorkload, frozen=True, kw_only=True):
    """Streams of 64 features, with a catalogue and versioned users in tables of their own.

    14 billion impressions have 50 million items and 300 million users, and other sizes the same
    proportions.
    """

    sampler_module: ClassVar[str] = "scatterfit.synthetic.wide.tables"
    daily_traffic: ClassVar[tuple[int, ...]] = (4, 5, 4, 6, 8, 3, 2, 4, 5, 5, 6, 10, 3, 2, 5)

    @property
    def item_count(self) -> int:
        """The number of items, of which the catalogue lacks 2%."""
        return max(self.row_count // 280, MIN_KEY_COUNT)

    @property
    def user_count(self) -> int:
        """The number of users, each of whom has two to four versions."""
        return max(self.row_count * 3 // 140, MIN_KEY_COUNT)
