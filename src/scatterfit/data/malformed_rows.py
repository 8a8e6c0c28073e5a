"""The errors about malformed rows, which are the same in every format."""

from scatterfit.config.data import DataConfig
from scatterfit.core.rows import Columns
from scatterfit.data.schema import MAX_ROW_SIZE
from scatterfit.errors import InvalidInputError


class MalformedRowError(Exception):
    """A row is invalid. The caller knows the file and raises `InvalidInputError`."""

    def __init__(self, offset: int, cause: str) -> None:
        super().__init__(cause)
        self.offset = offset
        """The offset of the row in the parsed text, or its index in a table."""


class InvalidValueError(MalformedRowError):
    """A row of text has the right columns, and an invalid value in one."""


class OverlongRowError(MalformedRowError):
    """A row of text exceeds the limit. It cannot be skipped, because its end is unknown."""

    def __init__(self, offset: int, limit: int = MAX_ROW_SIZE) -> None:
        super().__init__(offset, f"the row is longer than the limit of {limit} bytes")


def describe_invalid_label(value: object, columns: Columns) -> str:
    """Return the cause of an error about a label, in any format."""
    expected = "a finite number" if columns.options.has_real_labels else "0, 1, -1, true or false"
    return f"invalid label {value!r}, expected {expected}"


def create_row_error(position: str, cause: object, config: DataConfig) -> InvalidInputError:
    """Return the error for the malformed row that ends the job."""
    limit = config.max_skipped_row_count
    suffix = f" (not covered by data.max_skipped_row_count = {limit})" if limit else ""
    return InvalidInputError(f"{position}: {cause}{suffix}")


def check_skipped_row_count(count: int, config: DataConfig) -> None:
    """Raise `InvalidInputError` if one input has more malformed rows than the job tolerates."""
    if count > config.max_skipped_row_count:
        raise InvalidInputError(
            f"the input has at least {count} malformed rows, more than data.max_skipped_row_count "
            f"= {config.max_skipped_row_count}; set it to 0 to see the position of one"
        )
