"""The feature columns of a row."""

from scatterfit.config.data import DataConfig
from scatterfit.core.rows import DEFAULT_OPTIONS, Columns, RowOptions


def get_columns(config: DataConfig, options: RowOptions = DEFAULT_OPTIONS) -> Columns:
    """Return the columns that `config` declares."""
    numeric_count, categorical_count = config.get_field_counts()
    return Columns(numeric_count + categorical_count, numeric_count, options)
