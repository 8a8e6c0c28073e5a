"""Keeps control characters in file names, rows and stored records away from the terminal."""

import json
import logging
import re
import sys
import textwrap
from itertools import chain
from typing import Any, TextIO, cast

_CONTROL_CODES = chain(
    range(0x09),  # C0, except for tab and line feed.
    range(0x0B, 0x20),
    range(0x7F, 0xA0),  # DEL and C1.
    range(0x202A, 0x202F),  # Bidirectional overrides and isolates, which reorder a line.
    range(0x2066, 0x206A),
    range(0xDC80, 0xDCA0),  # The C1 bytes of a file name that is not UTF-8.
)
# In this notation, the output of `--json` decodes to the original text.
_ESCAPES = {code: f"\\u{code:04x}" for code in _CONTROL_CODES}
_LINE_ESCAPES = {ord(character): f"\\u{ord(character):04x}" for character in "\t\n"}
_NON_ASCII = re.compile(r"[^\0-\x7f]+")
_TRACEBACK_START = re.compile(r" raised \w+(\n)")
"""Where the traceback of a user's PyTorch code begins in an error message."""


class _EscapingStream:
    def __init__(self, stream: TextIO) -> None:
        self._stream = stream

    def write(self, text: str) -> int:
        escaped = text.translate(_ESCAPES)
        try:
            self._stream.write(escaped)
        except UnicodeEncodeError:  # The locale lacks a character.
            self._stream.write(_NON_ASCII.sub(lambda match: json.dumps(match[0])[1:-1], escaped))
        return len(text)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)


def escape_stream(stream: TextIO) -> TextIO:
    """Return a view of `stream` whose `write` escapes all control characters but tab and LF."""
    return stream and cast(TextIO, _EscapingStream(stream))  # A closed descriptor gives None.


def escape_message(message: object) -> str:
    """Return `message` on one line, followed by its traceback, if any, which is indented."""
    text = str(message)
    if (match := _TRACEBACK_START.search(text)) is None:
        return text.translate(_LINE_ESCAPES)
    lines = text[match.end() :].replace("\t", _LINE_ESCAPES[ord("\t")])
    return f"{escape_message(text[: match.start(1)])}\n{textwrap.indent(lines, '    ')}"


def print_error(message: object) -> None:
    print(f"error: {escape_message(message)}", file=sys.stderr)
    for note in getattr(message, "__notes__", ()):
        print(escape_message(note), file=sys.stderr)


class EscapingFormatter(logging.Formatter):
    def formatMessage(self, record: logging.LogRecord) -> str:
        return escape_message(super().formatMessage(record))
