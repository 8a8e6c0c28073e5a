"""Parses delimited text whose lines end with CR alone, as Excel for Mac saves it."""

from scatterfit.core.buffers import Buffer
from scatterfit.core.rows import RowBatch
from scatterfit.data.text.parser import Parser


class CarriageReturnParser:
    """A `Parser` that passes every CR to `parser` as a line feed, which keeps all offsets."""

    def __init__(self, parser: Parser) -> None:
        self._parser = parser

    def parse_text(
        self, text: Buffer, stop: int, is_final: bool, max_skipped_count: int = 0
    ) -> tuple[RowBatch, int]:
        """See `Parser`."""
        translated = bytes(text).replace(b"\r", b"\n")
        return self._parser.parse_text(translated, stop, is_final, max_skipped_count)
