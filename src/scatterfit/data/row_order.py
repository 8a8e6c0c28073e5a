"""The order in which training reads the rows of an input. Imports no kernel.

The spec stores this decision. `inspection/order_choice.py` makes it, and `plan.py` and `mixing.py`
carry it out.
"""

import msgspec

from scatterfit.core.input_files import FileRange


class RowOrder(msgspec.Struct, frozen=True, kw_only=True):
    """Periods are read one after another. Within a period, groups are read side by side.

    The default is file order.
    """

    period_starts: tuple[int, ...] = (0,)
    """The ascending index of each period's first file."""
    file_groups: tuple[int, ...] = ()
    """For each file, the group of its partition. Empty if there is only one."""
    interleaves_labels: bool = False
    """Whether the rows of each label are a group of their own."""
    range_groups: tuple[tuple[FileRange, ...], ...] = ()
    """The ascending ranges of further groups: those with only one label, or those in which the
    filter seems to keep no row. Empty for a resident input."""
    durations: tuple[tuple[FileRange, int], ...] = ()
    """The share of its group's positions that a range takes, if that is not its size."""
    shuffles_blocks: bool = False
    """Whether the blocks of each group are permuted. In a resident input, a block is a row."""
    seed: int = 0
    reason: str = ""
    """The evidence or setting that decided, for the user."""

    @property
    def is_mixed(self) -> bool:
        """Whether the order differs from file order."""
        has_groups = bool(self.file_groups or self.range_groups)
        return self.interleaves_labels or self.shuffles_blocks or has_groups

    def describe(self) -> str:
        """Return the order and its reason in one line."""
        text = "file order"
        if self.shuffles_blocks:
            text = "shuffled"
        elif self.is_mixed:
            text = "labels interleaved" if self.interleaves_labels else "partitions interleaved"
        if len(self.period_starts) > 1:
            text += f" within each of {len(self.period_starts):,} periods"
        return f"{text} ({self.reason})" if self.reason else text


FILE_ORDER = RowOrder()
