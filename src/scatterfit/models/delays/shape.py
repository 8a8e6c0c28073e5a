"""The size of a label's delay counts, which a chain cannot change. Imports no kernel."""

import math
from typing import NamedTuple

from scatterfit.core.labels import BIN_STEP_COUNT, DELAY_BIN_COUNT

HAZARD_COUNT = DELAY_BIN_COUNT - 1
"""The first bin needs none."""
STEP_COUNT = DELAY_BIN_COUNT * BIN_STEP_COUNT
"""The histogram of all delays precedes the arrays of `DelayShape.list_array_shapes`."""
MAX_FIELD_COUNT = 3
"""The fields on which the delays can depend."""
TERMS = (((0,), 1), ((1,), 2), ((0, 1), 2), ((2,), 4), ((0, 1, 2), 4))
"""For each factor of the hazards, the ranks of its fields and the divisor of its slots."""
MAX_SLOT_COUNT = 4096
MAX_SCREENING_SLOT_COUNT = 256
MAX_SCREENING_VALUE_COUNT = 32_768
"""Every worker downloads all counts in every round, which these limits keep under 720 KB."""
MIN_SLOT_COUNT = 256
HASH_BUCKETS_PER_SLOT = 16
"""A small table gets counts that are small beside it."""


class DelayShape(NamedTuple):
    field_count: int
    slot_count: int
    """For the values of the field on which the delays depend most."""
    screening_slot_count: int
    """For those of each field, which show what fields to choose."""

    def list_array_shapes(self) -> list[tuple[int, ...]]:
        """Return those of the totals, the tenures, the screening sums, and each of `TERMS`."""
        return [
            (2, HAZARD_COUNT),
            (MAX_FIELD_COUNT, self.field_count),
            (MAX_FIELD_COUNT, 2, self.field_count, self.screening_slot_count),
            *((self.slot_count // divisor, 2, HAZARD_COUNT) for _, divisor in TERMS),
        ]

    @property
    def value_count(self) -> int:
        return STEP_COUNT + sum(map(math.prod, self.list_array_shapes()))


def create_delay_shape(field_count: int, hash_bucket_count: int) -> DelayShape:
    count = min(max(hash_bucket_count // HASH_BUCKETS_PER_SLOT, MIN_SLOT_COUNT), MAX_SLOT_COUNT)
    max_count = MAX_SCREENING_VALUE_COUNT // (2 * MAX_FIELD_COUNT * max(field_count, 1))
    return DelayShape(field_count, count, min(MAX_SCREENING_SLOT_COUNT, max_count))
