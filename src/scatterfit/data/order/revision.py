"""What exact label counts change in the description of a training input. Imports no kernel."""

import msgspec
from msgspec.structs import replace

from scatterfit.core.join_counts import JoinCounts
from scatterfit.core.rows import InputSummary
from scatterfit.data.dataset import Dataset
from scatterfit.data.row_order import RowOrder


class InputRevision(msgspec.Struct, frozen=True, omit_defaults=True):
    """The summary and the order with which the training starts from version 0."""

    summary: InputSummary
    order: RowOrder
    join: JoinCounts | None = None
    """What the label join has counted, if the run has one."""
    is_restart: bool = True
    """False for the revision of the join, which precedes the first training."""

    def add_join_counts(self, earlier: "InputRevision | None") -> "InputRevision":
        """Return this revision with the counts of the revision that it replaces."""
        return replace(self, join=earlier.join if earlier else None)

    def describe(self) -> str:
        """Return the note that the user gets."""
        return (
            f"note: the training restarts with the counted positive rate of "
            f"{self.summary.positive_rate:.3%}, and the training order is: {self.order.describe()}"
        )


def revise_dataset(train: Dataset, revision: InputRevision) -> Dataset:
    """Return the input of the training after `revision`. A restarted one cannot restart again."""
    counting = None if revision.is_restart else train.label_counting
    return replace(train, summary=revision.summary, order=revision.order, label_counting=counting)
