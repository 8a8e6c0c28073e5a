"""The Criteo text format in memory: a label, then numeric and categorical columns."""

from scatterfit.core.buffers import Buffer
from scatterfit.core.rows import Columns, RowBatch
from scatterfit.data.formats.delimited.parser import TextParser
from scatterfit.data.schema import create_criteo_schema


def parse_lines(text: Buffer, columns: Columns, has_label: bool = True) -> RowBatch:
    """Parse whole lines, the last of which may lack its line feed.

    Without a label column, the labels are NaN. Raises `MalformedRowError`.
    """
    parser = TextParser(create_criteo_schema(columns.field_count, has_label), columns)
    return parser.parse_text(text, len(text), is_final=True)[0]
