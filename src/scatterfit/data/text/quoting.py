"""Reads standard quoting in a file to score, if the training logs had another quoting."""

import re
from collections.abc import Callable

from msgspec.structs import replace

from scatterfit.core.buffers import Buffer
from scatterfit.core.rows import RowBatch
from scatterfit.data.schema import Schema
from scatterfit.data.text.parser import Parser


class ServingParser(Parser):
    """Uses the quoting of `schema`, unless the file's quotes show that it has the standard one."""

    def __init__(self, schema: Schema, create_parser: Callable[[Schema], Parser]) -> None:
        self._schema = schema
        self._create_parser = create_parser
        self._parser = create_parser(schema)
        self._is_standard: bool | None = None
        self.columns = self._parser.columns

    def _parse_batch(
        self, text: Buffer, stop: int, is_final: bool, max_skipped_count: int
    ) -> tuple[RowBatch, int]:
        if self._is_standard is None:
            self._is_standard = detect_standard_quoting(text, self._schema.delimiter, is_final)
            if self._is_standard:
                self._parser = self._create_parser(replace(self._schema, quoting="standard"))
        return self._parser.parse_text(text, stop, is_final, max_skipped_count)


def detect_standard_quoting(text: Buffer, delimiter: str, is_final: bool) -> bool | None:
    """Return whether every quote belongs to a quoted value, or None if none of those is doubled.

    `text` begins with a row. Unless `is_final`, it may end within a quoted value.
    """
    separators = re.escape(delimiter.encode()) + rb"\r\n"
    open_value = rb'(?<![^%b])"(?:[^"]++|"")*+' % separators
    pattern = rb'(?:[^"]++|%b"(?![^%b]))*+' % (open_value, separators)
    if not re.fullmatch(pattern if is_final else rb"%b(?:%b)?" % (pattern, open_value), text):
        return False
    return True if re.search(rb'""(?<=[^%b\\]"")' % separators, text) else None
