"""Recognizes the formats that cannot be read, so that the error names them."""

import re

from scatterfit.errors import InvalidInputError

_CONVERT = "convert it to Parquet, CSV or JSON lines"
_RECOMPRESS = "use gzip or zstd"
_ONE_PER_LINE = "write one object per line"
_NUMBER = rb"[-+]?[0-9.]+(?:[eE][-+]?[0-9]+)?"
_JSON_START = rb"(?:\xef\xbb\xbf)?\s*"

_SIGNATURES = [
    ("UTF-32", rb"\xff\xfe\0\0|\0\0\xfe\xff", "save it as UTF-8"),
    ("UTF-16", rb"\xff\xfe|\xfe\xff|(?:[\t-~]\0){4}|(?:\0[\t-~]){4}", "save it as UTF-8"),
    ("ORC", rb"ORC(?:[^\t\r\n -~]|\n.{0,8}[\0-\x08])", _CONVERT),
    ("Arrow IPC (Feather)", rb"ARROW1\0\0|FEA1\0|\xff{4}", _CONVERT),
    ("Avro", rb"Obj\x01.{0,4096}avro\.", _CONVERT),
    ("a Hadoop SequenceFile or RCFile", rb"SEQ[\x04-\x06]|RCF\x01", _CONVERT),
    ("an Excel 97 workbook (xls)", rb"\xd0\xcf\x11\xe0", _CONVERT),
    ("a SQLite database", rb"SQLite format 3\0", _CONVERT),
    ("HDF5", rb"\x89HDF", _CONVERT),
    ("a NumPy array", rb"\x93NUMPY", _CONVERT),
    ("a Python pickle", rb"\x80[\x02-\x05]", _CONVERT),
    ("a tar archive", rb".{257}ustar(?:\0|  \0)", "extract its files"),
    ("compressed twice", rb"\x1f\x8b|\x28\xb5\x2f\xfd", "decompress it once"),
    ("Snappy data", rb"\xff\x06\0\0sNaPpY|\x82SNAPPY", _RECOMPRESS),
    ("LZO data", rb"\x89LZO", _RECOMPRESS),
    # A length of 64 bits and its checksum precede each record.
    ("TFRecord", rb"(?!\0{3}).{3}\0{5}.{4}[\n\x12]", _CONVERT),
    # The uncompressed and the compressed length precede each block.
    ("Snappy or LZ4 data in Hadoop's framing", rb"\0(?!\0{3}).{3}\0(?!\0{3})", _RECOMPRESS),
    (
        "deflate (zlib) data",
        rb"x(?:\x9c|\xda[^\x80-\xbf]|[\x01^].{0,64}[\0\x02-\x08])",
        _RECOMPRESS,
    ),
    ("binary data of an unknown format", rb".?\0", _CONVERT),
    ("a JSON array", _JSON_START + rb"\[\s*[{[]", _ONE_PER_LINE),
    ("indented JSON", _JSON_START + rb'\{\s*\n\s*"', _ONE_PER_LINE),
    ("libffm text", _NUMBER + rb"(?: +[0-9]+:[0-9]+:%b)+ *\r?(?:\n|\Z)" % _NUMBER, _CONVERT),
    ("libsvm text", _NUMBER + rb"(?: +(?:qid|[0-9]+):%b)+ *\r?(?:\n|\Z)" % _NUMBER, _CONVERT),
    (
        "Vowpal Wabbit text",
        _NUMBER + rb"(?: +[^\s|,;]+){0,3}(?: +| '[^\s|]*)\|(?:\w+ +\w| +\w+[:=])",
        _CONVERT,
    ),
]
"""(name, pattern of the first bytes after decompression, remedy). The first match counts."""


def check_format(text: bytes, name: str) -> None:
    """Raise `InvalidInputError` if the file whose content starts with `text` cannot be read."""
    for format_name, pattern, remedy in _SIGNATURES:
        if re.match(pattern, text, re.DOTALL):
            raise InvalidInputError(
                f"{name}: the file is {format_name}, which is not supported; {remedy}"
            )
