"""Finds out whether the text of a file rules out one of two quotings. See journal/quoting.md."""

import csv
import io
import re
from contextlib import suppress

from scatterfit.data.schema import Schema
from scatterfit.errors import InvalidInputError


def needs_quotes(head: bytes, schema: Schema) -> bool:
    """Return whether the file that starts with `head` is valid only if quotes enclose values.

    It is if the header has a quoted name, or a valid row has a line with another column count.
    """
    if b'"' not in head:
        return False
    if any(
        f'"{name}"'.encode(errors="surrogateescape") in head[: schema.header_size]
        for name in schema.column_names
    ):
        return True
    text = head[schema.header_size : head.rfind(b"\n") + 1].replace(b"\r", b"").decode("latin-1")
    lines = io.StringIO(text).readlines()
    rows = csv.reader(lines, delimiter=schema.delimiter, skipinitialspace=True, strict=True)
    start = 0
    with suppress(csv.Error):
        for row in rows:
            row_lines = (line for line in lines[start : rows.line_num] if line != "\n")
            column_counts = {line.count(schema.delimiter) + 1 for line in row_lines}
            if len(row) == schema.column_count and column_counts != {len(row)}:
                return True
            start = rows.line_num
    return False


def check_inherited_quoting(text: bytes, schema: Schema, file_name: str) -> bool:
    """Refuse rows to score that have other values in standard quoting than in that of training.

    `text` begins with a row. Return whether it has a quote that rules out standard quoting, so
    that the rest of the file needs no check.
    """
    escape = b'""' if schema.quoting == "none" else b"\\"
    if escape not in text:
        return False
    delimiter = re.escape(schema.delimiter.encode())
    body = rb'[^"]*+(?:""[^"]*+)*+'
    # A value that continues after `text`, a complete value, or any other quote.
    pattern = rb'(?<![^%b\n])"(?:%b\Z|(%b)"(?![^%b\r\n]))|(")'
    matches = re.findall(pattern % (delimiter, body, body, delimiter), text)
    if any(stray_quote for _, stray_quote in matches):
        return True
    if value := next((value for value, _ in matches if escape in value), None):
        quoted = f'"{value.decode(errors="replace")}"'
        raise InvalidInputError(
            f"{file_name}: {quoted!r:.60} has one value with the model's data.quoting = "
            f'"{schema.quoting}" and another with standard quoting; declare the quoting of the '
            "file with `predict --quoting` or `predict(..., quoting=...)`. evaluate and score "
            "have the same option"
        )
    return False
