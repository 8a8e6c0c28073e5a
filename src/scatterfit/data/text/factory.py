"""Chooses the parser of a text file."""

from scatterfit.config.data import DataConfig
from scatterfit.core.rows import Columns
from scatterfit.data.arrow.usage import needs_arrow
from scatterfit.data.schema import Schema
from scatterfit.data.text.carriage_returns import CarriageReturnParser
from scatterfit.data.text.parser import Parser, TextParser


def create_parser(name: str, schema: Schema, config: DataConfig, columns: Columns) -> Parser:
    """Return the fastest parser of the file `name`. All give equal hashes for equal values."""
    if needs_arrow(schema.format, config, columns):
        from scatterfit.data.text.table_parser import TableParser

        parser: Parser = TableParser(name, schema, config, columns)
    else:
        parser = TextParser(schema, columns, name)
    return CarriageReturnParser(parser) if schema.has_cr_line_ends else parser
