"""Chooses the parser of a text file."""

from typing import Protocol

from scatterfit.config.data import DataConfig
from scatterfit.core.buffers import Buffer
from scatterfit.core.rows import Columns, RowBatch
from scatterfit.data.schema import Schema
from scatterfit.data.text.parser import TextParser


class Parser(Protocol):
    """Parses the rows of one text file."""

    def parse_text(
        self, text: Buffer, stop: int, is_final: bool, max_skipped_count: int = 0
    ) -> tuple[RowBatch, int]:
        """Return the rows that start before offset `stop`, and the offset that follows them.

        `text` begins with a row. Unless `is_final` says that the file ends with `text`, parsing
        stops at a row that may be incomplete. Without a label column, the labels are NaN. Raises
        `MalformedRowError` for an overlong row, or after skipping `max_skipped_count` rows.
        """
        ...


def create_parser(name: str, schema: Schema, config: DataConfig, columns: Columns) -> Parser:
    """Return the parser of the file `name`. Both kinds give equal hashes for equal values."""
    if schema.format != "jsonl" and config.has_only_plain_columns and not columns.list_count:
        return TextParser(schema, columns)
    from scatterfit.data.text.table_parser import TableParser

    return TableParser(name, schema, config, columns)
