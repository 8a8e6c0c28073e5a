"""An entry is one integer: a row's position above its flags."""

FLAG_BIT_COUNT = 5
"""One more than `MAX_LABEL_COUNT`."""
DUPLICATE_FLAG = 1
TRAINING_FLAG = 1
"""Bit 0 of an entry on its way to the owner. In a reply it is `DUPLICATE_FLAG`."""


def get_label_flag(label_index: int) -> int:
    return 2 << label_index
