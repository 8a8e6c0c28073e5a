"""The order in which training reads the rows of an input. Imports no kernel.

The spec stores this decision. `inspection/order_choice.py` makes it, `order/revision_choice.py`
revises it, and `order/plan.py` and `order/mixing.py` carry it out.
"""

import msgspec

from scatterfit.core.input_files import FileRange

SPREAD_SUBGROUP = 2
"""The subgroup of the ranges that are read beside all periods."""
LABEL_REASON = "rows are grouped by the label"


class LabelCounting(msgspec.Struct, frozen=True):
    """How the tasks count the labels of each block, which can restart the training."""

    skips_training: bool = False
    """Whether the restart is certain, so that the tasks train on no rows before it."""
    time_field_names: tuple[str, ...] = ()
    """The fields whose values the separated labels must have at the same time."""


class RowOrder(msgspec.Struct, frozen=True, kw_only=True):
    """Periods are read one after another. Within a period, groups are read side by side.

    The default is file order.
    """

    file_periods: tuple[int, ...] = ()
    """For each file, the rank of its period. Empty if there is only one."""
    file_groups: tuple[int, ...] = ()
    """For each file, the group of its partition. Empty if there is only one."""
    file_labels: tuple[int, ...] = ()
    """For each file, the rank of its partition by the label. Empty if there is none."""
    interleaves_labels: bool = False
    """Whether the rows of each label are a group of their own."""
    interleaves_further_labels: bool = False
    """Whether those groups of a resident input are divided by each of several labels too."""
    ranges: tuple[tuple[FileRange, int | None, int], ...] = ()
    """Ascending ranges that cover whole files. Each has a subgroup, such as its label, and a
    duration, which replaces its size as its share of that subgroup's positions."""
    spreads_runs: bool = False
    """Whether the harmful runs of a resident input, if any, are read beside its other rows."""
    shuffles_blocks: bool = False
    """Whether the blocks of each group are permuted. In a resident input, a block is a row."""
    sorts_by_time: bool = False
    """Whether a resident input is sorted by `data.time`. The other fields order equal times."""
    seed: int = 0
    reason: str = ""
    """The evidence or setting that decided, for the user."""

    @property
    def is_mixed(self) -> bool:
        """Whether the order differs from file order."""
        return bool(self._has_groups or self.shuffles_blocks or self.file_periods)

    @property
    def has_label_groups(self) -> bool:
        """Whether some of the streams that are read side by side have mostly one label."""
        return any((self.interleaves_labels, self.file_labels, self.ranges, self.spreads_runs))

    @property
    def _has_groups(self) -> bool:
        return any((self.interleaves_labels, self.file_groups, self.ranges, self.spreads_runs))

    def locate_file(self, file_index: int) -> tuple[int, int]:
        """Return the period and the group of a file."""
        period, group = (v[file_index] if v else 0 for v in (self.file_periods, self.file_groups))
        return period, group

    def add_label_reason(self) -> "RowOrder":
        """Return this order with `LABEL_REASON` as its first reason."""
        reasons = dict.fromkeys([LABEL_REASON, *filter(None, self.reason.split("; "))])
        return msgspec.structs.replace(self, reason="; ".join(reasons))

    def describe(self) -> str:
        """Return the order and its reason in one line."""
        text = "file order"
        if self.shuffles_blocks:
            text = "shuffled"
        elif self.interleaves_labels:
            text = "labels interleaved"
        elif self._has_groups:
            text = (
                "runs of one label interleaved" if self.spreads_runs else "partitions interleaved"
            )
        if self.file_periods:
            text += f" within each of {len(set(self.file_periods)):,} periods"
        if self.sorts_by_time:
            text = "sorted by data.time" + f", and otherwise {text}" * self.is_mixed
        return f"{text} ({self.reason})" if self.reason else text


FILE_ORDER = RowOrder()
