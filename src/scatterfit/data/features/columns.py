"""The feature columns of a row."""

from typing import NamedTuple

from scatterfit.config.data import DataConfig
from scatterfit.core.rows import DEFAULT_OPTIONS, RowOptions


class Columns(NamedTuple):
    """The first `numeric_count` of `field_count` fields are numeric. The label is not a field."""

    field_count: int
    numeric_count: int
    options: RowOptions = DEFAULT_OPTIONS

    @property
    def value_count(self) -> int:
        """The number of raw numeric values that a row keeps."""
        return self.numeric_count if self.options.has_numeric_values else 0

    @property
    def record_size(self) -> int:
        """The bytes of a parsed row, in memory and in a staged part."""
        return 4 * (1 + self.field_count + self.value_count)


def get_columns(config: DataConfig, options: RowOptions = DEFAULT_OPTIONS) -> Columns:
    """Return the columns that `config` declares."""
    numeric_count, categorical_count = config.get_field_counts()
    return Columns(numeric_count + categorical_count, numeric_count, options)
