"""Chooses the parser of a text file."""

from scatterfit.config.data import DataConfig
from scatterfit.core.rows import Columns
from scatterfit.data.arrow.usage import needs_arrow
from scatterfit.data.schema import Schema
from scatterfit.data.text.carriage_returns import CarriageReturnParser
from scatterfit.data.text.extended_parser import ExtendedParser
from scatterfit.data.text.parser import Parser, TextParser


def create_parser(name: str, schema: Schema, config: DataConfig, columns: Columns) -> Parser:
    """Return the fastest parser of the file `name`. All give equal hashes for equal values."""
    parser = _create_line_parser(name, schema, config, columns)
    return CarriageReturnParser(parser) if schema.has_cr_line_ends else parser


def _create_line_parser(name: str, schema: Schema, config: DataConfig, columns: Columns) -> Parser:
    def create_table_parser() -> Parser:
        from scatterfit.data.text.table_parser import TableParser

        return TableParser(name, schema, config, columns)

    if needs_arrow(schema.format, config, columns):
        return create_table_parser()
    if config.has_only_plain_columns:
        return TextParser(schema, columns)
    return ExtendedParser(name, schema, config, columns, create_table_parser)
