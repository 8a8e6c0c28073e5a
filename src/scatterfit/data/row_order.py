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

    file_periods: tuple[int, ...] = ()
    """For each file, the rank of its period. Empty if there is only one."""
    file_groups: tuple[int, ...] = ()
    """For each file, the group of its partition. Empty if there is only one."""
    interleaves_labels: bool = False
    """Whether the rows of each label are a group of their own."""
    ranges: tuple[tuple[FileRange, int | None, int], ...] = ()
    """Ascending ranges that cover whole files. Each has a subgroup, such as its label, and a
    duration, which replaces its size as its share of that subgroup's positions."""
    final_run_length: int = 0
    """The number of rows at the end of a small input that are spread over all periods."""
    shuffles_blocks: bool = False
    """Whether the blocks of each group are permuted. In a resident input, a block is a row."""
    seed: int = 0
    reason: str = ""
    """The evidence or setting that decided, for the user."""

    @property
    def is_mixed(self) -> bool:
        """Whether the order differs from file order."""
        return bool(self._has_groups or self.shuffles_blocks or self.file_periods)

    @property
    def _has_groups(self) -> bool:
        return any((self.interleaves_labels, self.file_groups, self.ranges, self.final_run_length))

    def describe(self) -> str:
        """Return the order and its reason in one line."""
        text = "file order"
        run_text = f"last {self.final_run_length:,} rows interleaved"
        if self.final_run_length and self.file_periods:
            other_rows = msgspec.structs.replace(self, final_run_length=0)
            return f"{run_text}, and otherwise {other_rows.describe()}"
        if self.shuffles_blocks:
            text = "shuffled"
        elif self.final_run_length:
            text = run_text
        elif self._has_groups:
            text = "labels interleaved" if self.interleaves_labels else "partitions interleaved"
        if self.file_periods:
            text += f" within each of {len(set(self.file_periods)):,} periods"
        return f"{text} ({self.reason})" if self.reason else text


FILE_ORDER = RowOrder()
