"""Which files are read through Arrow. Importing this module does not load it."""

from scatterfit.config.data import DataConfig
from scatterfit.core.rows import Columns


def needs_arrow(format_name: str, config: DataConfig, columns: Columns) -> bool:
    """Return whether the rows of a file are decoded to Arrow before they are hashed."""
    has_expressions = config.filter is not None or bool(config.derived)
    needs_text = columns.has_segment_names and columns.segment_count > 0
    is_delimited = format_name not in ("jsonl", "parquet")
    return not is_delimited or has_expressions or needs_text or columns.list_count > 0
