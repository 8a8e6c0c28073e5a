"""The size of a label's delay counts, which a chain cannot change. Imports no kernel."""

from typing import NamedTuple

from scatterfit.core.labels import DELAY_BIN_COUNT

HAZARD_COUNT = DELAY_BIN_COUNT - 1
"""The first bin needs none."""
MAX_SLOT_COUNT = 8192
MAX_SCREENING_SLOT_COUNT = 512
MAX_SCREENING_VALUE_COUNT = 32_768
"""Every worker downloads all counts in every round, which these limits keep under 600 KB."""
MIN_SLOT_COUNT = 64
HASH_BUCKETS_PER_SLOT = 16
"""A small table gets counts that are small beside it."""


class DelayShape(NamedTuple):
    field_count: int
    slot_count: int
    """For the values of the one field that the delays depend on."""
    screening_slot_count: int
    """For those of each field, which show what field that is."""

    @property
    def value_count(self) -> int:
        screening_count = 2 * self.field_count * self.screening_slot_count
        return 2 * (1 + self.slot_count) * HAZARD_COUNT + screening_count


def create_delay_shape(field_count: int, hash_bucket_count: int) -> DelayShape:
    slot_count = min(
        max(hash_bucket_count // HASH_BUCKETS_PER_SLOT, MIN_SLOT_COUNT), MAX_SLOT_COUNT
    )
    max_count = MAX_SCREENING_VALUE_COUNT // (2 * max(field_count, 1))
    return DelayShape(field_count, slot_count, min(slot_count, MAX_SCREENING_SLOT_COUNT, max_count))
