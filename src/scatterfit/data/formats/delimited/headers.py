"""Finds the delimiter and the column names of delimited text."""

import csv
import io
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from scatterfit.config.data import DataConfig, Quoting
from scatterfit.data.schema import MAX_ROW_SIZE, accepts_any_format, fold_name, list_source_names
from scatterfit.errors import InvalidInputError


class Header(NamedTuple):
    """The first row of a file, split by one delimiter."""

    delimiter: str
    names: list[str]
    size: int
    """The offset of the next row. 0 if the names are not from the file."""
    quoting: Quoting | None
    """None if nothing declares it."""


def split_first_row(
    text: bytes, start: int, config: DataConfig, is_prediction: bool
) -> list[Header]:
    """Return the row at `start` as each possible delimiter splits it, the likeliest first."""
    delimiters = "\t,;|\x01" if config.format == "tsv" else ",\t;|\x01"
    if config.delimiter:
        others = delimiters.replace(config.delimiter, "")
        delimiters = config.delimiter + others * accepts_any_format(config, is_prediction)
    # `data.quoting` describes the writer of the training files. Another delimiter shows another
    # writer, but a file of one column has no delimiter.
    trained = list_trained_delimiters(config, is_prediction)
    first_line = text[start : start + MAX_ROW_SIZE].partition(b"\n")[0]
    headers = []
    for delimiter in delimiters:
        is_foreign = trained and delimiter not in trained and delimiter.encode() in first_line
        quoting = None if is_foreign else config.quoting
        headers.append(_parse_header(text, start, delimiter, quoting))
    return headers


def list_trained_delimiters(config: DataConfig, is_prediction: bool) -> tuple[str, ...]:
    """Return the delimiters to which `config.quoting` is limited, or none if it always applies."""
    is_limited = accepts_any_format(config, is_prediction)
    return config.features.delimiters if is_limited and config.features else ()


def select_header(candidates: Sequence[Header], names: Sequence[str]) -> tuple[Header, int]:
    """Return the candidate that has most of `names`, and their count."""
    expected_names = set(map(fold_name, names))
    headers = []
    for header in candidates:
        matched_count = len(expected_names.intersection(map(fold_name, header.names)))
        if matched_count == len(expected_names):
            return header, matched_count
        headers.append((header, matched_count))
    return max(headers, key=lambda pair: (pair[1], len(pair[0].names)))


def apply_column_names(
    candidates: Sequence[Header], name: str, config: DataConfig, is_prediction: bool
) -> Header:
    """Return the columns that `config.column_names` declares, unless the file has a header.

    For prediction, the labels' columns may be absent.
    """
    names = list(config.column_names)
    # Names such as 0 and 1 are also values, so they are no evidence of a header.
    header, matched_count = select_header(candidates, [key for key in names if not key.isdigit()])
    if 2 * matched_count > min(len(names), len(header.names)):
        return header
    used_names = {fold_name(key) for key in list_source_names(config, not is_prediction)}
    # One value may equal a name by chance.
    if sum(not key.isdigit() for key in used_names) > 1:
        for row in candidates:
            if used_names.issubset(map(fold_name, row.names)):
                return row
    label_names = set(map(fold_name, config.label_names))
    unlabeled_names = [key for key in names if fold_name(key) not in label_names]
    for layout in [names, unlabeled_names] if is_prediction else [names]:
        rows = [row for row in candidates if len(row.names) == len(layout)]
        delimiters = [row.delimiter for row in rows]
        if len(delimiters) > 1 and len(layout) > 1 and config.delimiter not in delimiters:
            raise InvalidInputError(
                f"{name}: both {delimiters[0]!r} and {delimiters[1]!r} split line 1 into "
                f"{len(layout)} columns; set data.delimiter"
            )
        if rows:
            return rows[0]._replace(names=layout, size=0)
    return header._replace(names=names, size=0)  # The parser reports the malformed row.


def _parse_header(text: bytes, start: int, delimiter: str, quoting: Quoting | None) -> Header:
    stream = io.BytesIO(text[start : start + MAX_ROW_SIZE + 1])

    def iterate_lines() -> Iterator[str]:
        for line in stream:
            yield line.decode(errors="surrogateescape").replace("\r", "")

    rows = csv.reader(
        iterate_lines(),
        delimiter=delimiter,
        quoting=csv.QUOTE_NONE if quoting == "none" else csv.QUOTE_MINIMAL,
        escapechar="\\" if quoting == "backslash" else None,
        skipinitialspace=True,
    )
    return Header(delimiter, next(rows), start + stream.tell(), quoting)
