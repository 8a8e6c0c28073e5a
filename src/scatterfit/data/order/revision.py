"""What exact label counts change in the description of a training input. Imports no kernel."""

import msgspec
from msgspec.structs import replace

from scatterfit.core.rows import InputSummary
from scatterfit.data.dataset import Dataset
from scatterfit.data.row_order import RowOrder


class InputRevision(msgspec.Struct, frozen=True):
    """The summary and the order with which the training restarts from version 0."""

    summary: InputSummary
    order: RowOrder

    def describe(self) -> str:
        """Return the note that the user gets."""
        return (
            f"note: the training restarts with the counted positive rate of "
            f"{self.summary.positive_rate:.3%}, and the training order is: {self.order.describe()}"
        )


def revise_dataset(train: Dataset, revision: InputRevision) -> Dataset:
    """Return the input of the restarted training, which cannot restart again."""
    return replace(train, summary=revision.summary, order=revision.order, label_counting=None)
