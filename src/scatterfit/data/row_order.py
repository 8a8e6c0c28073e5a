"""The order in which training reads the rows of an input. Imports no kernel.

The spec stores this decision. `inspection/order_choice.py` makes it, and `input_index.py`
carries it out.
"""

from bisect import bisect_right
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from scatterfit.core.input_files import InputFile


class RowOrder(msgspec.Struct, frozen=True, kw_only=True):
    """Periods are read one after another, and rows are mixed only within a period.

    The default is file order.
    """

    interleaves_labels: bool = False
    """Whether positive and negative rows are read side by side, in the period's proportion."""
    shuffles_blocks: bool = False
    """Whether blocks of consecutive rows are taken from all over the period."""
    period_starts: tuple[int, ...] = (0,)
    """The ascending index of each period's first file."""
    seed: int = 0
    reason: str = ""
    """The evidence or setting that decided, for the user."""

    @property
    def is_mixed(self) -> bool:
        """Whether the order differs from file order."""
        return self.interleaves_labels or self.shuffles_blocks

    def get_period_index(self, file_index: int) -> int:
        """Return the index of the period that contains a file."""
        return bisect_right(self.period_starts, file_index) - 1

    def describe(self) -> str:
        """Return the order and its reason in one line."""
        text = "file order"
        if self.is_mixed:
            text = "shuffled" if self.shuffles_blocks else "labels interleaved"
        if len(self.period_starts) > 1:
            text += f" within each of {len(self.period_starts):,} periods"
        return f"{text} ({self.reason})" if self.reason else text


FILE_ORDER = RowOrder()


class OrderRequest(NamedTuple):
    """Asks inspection to choose the order, within what `data.shuffle` leaves open."""

    seed: int = 0
    holdout_files: Sequence[InputFile] = ()
    """Read only if the training rows alone do not tell time order from sorting."""
