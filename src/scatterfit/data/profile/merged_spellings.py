"""Fails a run whose rows contradict the sampled rule that two spellings are one value."""

from scatterfit.core.profile import ObservedValues
from scatterfit.core.rows import RowBatch
from scatterfit.errors import InvalidInputError


def check_merges(batch: RowBatch) -> None:
    """Raise `InvalidInputError` at once, before the run has cost more."""
    for item in batch.observations:
        if isinstance(item, ObservedValues) and item.kind == "merges" and item.values:
            notation = min(item.values)
            spellings = f"both {notation} and another missing value"
            if notation == "padded_integer":
                spellings = "one integer with different numbers of leading zeros, like 007 and 7,"
            raise InvalidInputError(
                f"column {item.column_name!r} has {spellings} outside the sample of data.train. "
                f'Set data.spellings."{item.column_name}" to "distinct" if they are two values, '
                'or to "equal" if they are one'
            )
