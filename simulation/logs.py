"""Generated log files in every format, for random jobs."""

import datetime
import gzip
import io
import json
from dataclasses import dataclass
from itertools import pairwise
from typing import Literal

import pyarrow.csv
import pyarrow.parquet
import zstandard

from scatterfit.config.data import Format
from scatterfit.synthetic.rows import generate_text
from scatterfit.synthetic.workload import Workload
from simulation.lookups import TableSettings, create_table_files
from simulation.streams import DAY_COUNT, START_TIME, StreamSettings, create_stream_files

Compression = Literal["none", "gzip", "zstd"]
MALFORMED_ROW = b"malformed\n"
LIST_COLUMN = "tags"
"""The characters of the column `c1`, in JSON lines and Parquet."""
TIME_COLUMN = "event_time"
"""Training rows are from 2024-02-19 to 2024-02-28, and those of the holdout from the next day."""
STREAM_KEY_COUNT = 300


@dataclass(frozen=True, kw_only=True)
class LogSettings:
    workload: Workload
    row_count: int
    file_count: int
    format: Format
    compression: Compression
    label_name: str = "label"
    is_sorted_by_label: bool = False
    malformed_row_count: int = 0
    """They end the last training file, unless that is Parquet."""
    has_header: bool = True
    """Applies to CSV and TSV."""
    has_time: bool = False
    """Whether the last column is `TIME_COLUMN`."""
    streams: StreamSettings | None = None
    """If set, raw streams replace the logs."""
    tables: TableSettings | None = None
    """If set, lookup tables for `c0` and `c1`, or for numbers below `STREAM_KEY_COUNT`."""

    def list_column_names(self) -> tuple[list[str], list[str]]:
        """Return the names of the numeric columns and of the categorical ones."""
        numeric = [f"n{index}" for index in range(self.workload.numeric_field_count)]
        return numeric, [f"c{index}" for index in range(self.workload.categorical_field_count)]


def create_log_files(settings: LogSettings) -> dict[str, bytes]:
    """Return the contents of `train/part-N`, `holdout/part-0` and any tables, by relative path."""
    files = _create_row_files(settings)
    if settings.tables is None:
        return files
    if settings.streams is not None:
        keys = list(map(str, range(STREAM_KEY_COUNT)))
        start_time, day_count = START_TIME, DAY_COUNT
    else:
        start = 1 + settings.workload.numeric_field_count
        lines = _generate_lines(settings, settings.row_count, is_holdout=False)
        values = (value for line in lines for value in line.split(b"\t")[start : start + 2])
        keys = [value.decode() for value in dict.fromkeys(values) if value]
        start_time, day_count = 1_708_300_800_000_000, 11  # 2024-02-19
    times = range(start_time, start_time + day_count * 86_400_000_000)
    return files | create_table_files(settings.tables, keys, times)


def _create_row_files(settings: LogSettings) -> dict[str, bytes]:
    if settings.streams is not None:
        return create_stream_files(settings.streams)
    lines = _generate_lines(settings, settings.row_count, is_holdout=False)
    if settings.is_sorted_by_label:
        lines.sort(key=lambda line: line[0])
    if settings.format != "parquet":
        lines += [MALFORMED_ROW] * settings.malformed_row_count
    # The sizes grow, so that files and shards do not end at the same rows.
    count = settings.file_count
    offsets = [len(lines) * index**2 // count**2 for index in range(count + 1)]
    files = {
        f"train/part-{index}": _encode_file(lines[start:end], settings)
        for index, (start, end) in enumerate(pairwise(offsets))
    }
    holdout = _generate_lines(settings, settings.row_count // 10, is_holdout=True)
    return files | {"holdout/part-0": _encode_file(holdout, settings)}


def _generate_lines(settings: LogSettings, row_count: int, is_holdout: bool) -> list[bytes]:
    text = generate_text(settings.workload, 0, row_count, row_count, is_holdout)
    lines = bytes(text).splitlines(keepends=True)
    if not settings.has_time:
        return lines
    start = datetime.datetime(2024, 2, 29 if is_holdout else 19)
    step = datetime.timedelta(1 if is_holdout else 10) / max(1, row_count)
    return [line[:-1] + f"\t{start + index * step}\n".encode() for index, line in enumerate(lines)]


def _encode_file(lines: list[bytes], settings: LogSettings) -> bytes:
    numeric, categorical = settings.list_column_names()
    names = [settings.label_name, *numeric, *categorical, *[TIME_COLUMN] * settings.has_time]
    if settings.format == "jsonl":
        lines = [_encode_json_line(line, names) for line in lines]
    elif settings.format == "parquet" or (settings.format != "criteo" and settings.has_header):
        lines = ["\t".join(names).encode() + b"\n", *lines]
    text = b"".join(lines)
    if settings.format == "parquet":
        return _encode_parquet(text, categorical, settings.compression)
    if settings.format == "csv":
        text = text.replace(b"\t", b",")
    if settings.compression == "gzip":
        return gzip.compress(text, compresslevel=1, mtime=0)
    return zstandard.compress(text) if settings.compression == "zstd" else text


def _encode_json_line(line: bytes, names: list[str]) -> bytes:
    if line == MALFORMED_ROW:
        return line
    pairs = zip(names, line.decode().removesuffix("\n").split("\t"), strict=True)
    row = {name: value or None for name, value in pairs}
    return json.dumps(row | {LIST_COLUMN: list(row["c1"] or "")}).encode() + b"\n"


def _encode_parquet(text: bytes, string_columns: list[str], compression: Compression) -> bytes:
    table = pyarrow.csv.read_csv(
        io.BytesIO(text),
        parse_options=pyarrow.csv.ParseOptions(delimiter="\t"),
        convert_options=pyarrow.csv.ConvertOptions(
            column_types=dict.fromkeys(string_columns, "string")
        ),
    )
    lists = [list(value) or None for value in table["c1"].to_pylist()]
    table = table.append_column(LIST_COLUMN, pyarrow.array(lists, pyarrow.list_(pyarrow.string())))
    stream = io.BytesIO()
    row_group_size = 1 + len(table) // 3
    pyarrow.parquet.write_table(table, stream, row_group_size, compression=compression)
    return stream.getvalue()
