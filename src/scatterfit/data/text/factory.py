"""Chooses the parser of a text file."""

from functools import partial

from scatterfit.config.data import DataConfig
from scatterfit.core.rows import Columns
from scatterfit.data.arrow.usage import needs_arrow
from scatterfit.data.schema import Schema
from scatterfit.data.text.parser import Parser, TextParser
from scatterfit.data.text.quoting import ServingParser


def create_parser(name: str, schema: Schema, config: DataConfig, columns: Columns) -> Parser:
    """Return the fastest parser of the file `name`. All give equal hashes for equal values."""
    create = partial(_create_schema_parser, name, config, columns)
    if schema.label is None and schema.format in ("csv", "tsv") and config.quoting != "standard":
        return ServingParser(schema, create)
    return create(schema)


def _create_schema_parser(
    name: str, config: DataConfig, columns: Columns, schema: Schema
) -> Parser:
    if needs_arrow(schema.format, config, columns):
        from scatterfit.data.text.table_parser import TableParser

        return TableParser(name, schema, config, columns)
    return TextParser(schema, columns, name)
