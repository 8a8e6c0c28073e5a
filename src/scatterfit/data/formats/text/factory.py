"""Chooses the parser of a text file."""

from scatterfit.config.data import DataConfig
from scatterfit.core.rows import Columns
from scatterfit.data.arrow.usage import needs_arrow
from scatterfit.data.formats.delimited.parser import Parser, TextParser
from scatterfit.data.schema import Schema


def create_parser(name: str, schema: Schema, config: DataConfig, columns: Columns) -> Parser:
    """Return the fastest parser of the file `name`. All give equal hashes for equal values."""
    if needs_arrow(schema.format, config, columns):
        from scatterfit.data.formats.text.table_parser import TableParser

        return TableParser(name, schema, config, columns)
    return TextParser(schema, columns, name)
