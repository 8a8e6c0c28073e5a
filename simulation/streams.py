"""Small random streams of rows and events in every format, with all that a join must handle."""

import gzip
import io
import json
import uuid
from dataclasses import dataclass
from random import Random

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

START_TIME = 1_772_323_200_000_000
"""2026-03-01, in microseconds. The rows have the following `DAY_COUNT` days."""
DAY_COUNT = 4
WINDOW_SECONDS = {"clicked": (-300, 3600), "converted": (0, 86_400)}
KEY_KINDS = ("integer", "text", "uuid")
FILE_FORMATS = ("parquet", "csv", "csv.gz", "jsonl", "jsonl.gz")


@dataclass(frozen=True)
class StreamSettings:
    seed: int
    row_count: int
    key_kind: str = "integer"
    frequent_id_count: int = 0
    """The ids that each have up to a tenth of the rows, and so of the events."""


def generate_streams(settings: StreamSettings) -> dict[str, pa.Table]:
    """Return the `rows` and each stream of events, with integer ids and times in microseconds."""
    random = np.random.default_rng(settings.seed)
    count = settings.row_count
    unit = int(random.choice([1, 1000, 1_000_000]))
    ids = random.permutation(count) * int(random.choice([1, 10**13])) - 5
    times = (
        START_TIME + np.sort(random.integers(DAY_COUNT * 86_400_000_000 // unit, size=count)) * unit
    )
    copies, originals = random.integers(count, size=(2, count // 10))
    ids[copies] = ids[originals]
    times[copies] = times[originals] + random.choice([-unit, 0, 0, unit, 10**11], len(copies))
    # Placeholders, whose records have the times of other rows or a few equal times.
    generator = np.random.default_rng([settings.seed, 1])
    for row in generator.integers(count, size=settings.frequent_id_count):
        rows = generator.integers(count, size=count // 10)
        ids[rows] = ids[row]
        if generator.random() < 0.5:
            times[rows] = times[row] + unit * generator.integers(-2, 3, len(rows))

    def add_nulls(values: np.ndarray) -> pa.Array:
        return pa.array(values, mask=random.random(len(values)) < 0.01)

    columns = {"id": add_nulls(ids), "time": add_nulls(times), "serial": np.arange(count)}
    tables = {"rows": pa.table(columns | {"site": ids % 7, "viewed": columns["serial"] % 3 == 0})}
    for name, (lower, upper) in WINDOW_SECONDS.items():
        lower, upper = lower * 10**6, upper * 10**6
        indices = random.integers(count, size=count // 2)
        indices[: len(indices) // 10] = indices[0]
        delays = random.integers(lower - 10**8, upper + upper // 2, len(indices))
        delays[::4] = random.choice([lower - 1, lower, upper, upper + 1], len(delays[::4]))
        delays[-1] = 10**15  # A wrong clock.
        keys = np.where(random.random(len(indices)) < 0.05, -6 - indices, ids[indices])
        tables[name] = pa.table({"id": add_nulls(keys), "time": add_nulls(times[indices] + delays)})
    return tables


def create_stream_files(
    settings: StreamSettings, tables: dict[str, pa.Table] | None = None
) -> dict[str, bytes]:
    """Return the contents of `STREAM/part-N.FORMAT`. Each file has its own notation of the ids."""
    random = Random(settings.seed)
    files = {}
    for name, table in (tables or generate_streams(settings)).items():
        file_format = random.choice(FILE_FORMATS)
        size = -(-len(table) // random.choice([1, 3]))
        for index, start in enumerate(range(0, len(table), size)):
            part = table.slice(start, size)
            keys = _format_keys(part["id"], settings.key_kind, file_format, random)
            part = part.set_column(0, "id", keys)
            part = part.set_column(1, "time", part["time"].cast(pa.timestamp("us", "UTC")))
            files[f"{name}/part-{index}.{file_format}"] = encode_table(part, file_format, random)
    return files


def create_data_table(prefix: str, label_names: list[str]) -> dict[str, object]:
    """Return the `[data]` table that joins the streams under `prefix`."""
    events = {
        name: {"input": prefix + name, "key": "id", "time": "time", "window_seconds": window}
        for name, window in WINDOW_SECONDS.items()
        if name in label_names
    }
    data = {"train": f"{prefix}rows", "time": "time", "row_id": "id", "events": events}
    return data | {"numeric": ["serial"], "categorical": ["site"], "label": label_names}


def _format_keys(ids: pa.Array, kind: str, file_format: str, random: Random) -> pa.Array:
    if kind == "integer":
        return random.choice([ids, ids.cast(pa.string())])
    formats = [lambda key: f"request {key.int}"]
    if kind == "uuid":
        formats = [str, lambda key: key.hex, lambda key: str(key).upper()]
        formats += [lambda key: key.bytes] * (file_format == "parquet")
    format_key = random.choice(formats)
    values = ids.to_pylist()
    return pa.array(
        [None if v is None else format_key(uuid.UUID(int=v * 3**80 % 2**128)) for v in values]
    )


def encode_table(table: pa.Table, file_format: str, random: Random) -> bytes:
    stream = io.BytesIO()
    if file_format == "parquet":
        pyarrow.parquet.write_table(table, stream, 1 + len(table) // random.choice([1, 7]))
    elif file_format.startswith("csv"):
        pyarrow.csv.write_csv(table, stream)
    else:
        stream.writelines(
            json.dumps(row, default=str).encode() + b"\n" for row in table.to_pylist()
        )
    data = stream.getvalue()
    return gzip.compress(data, 1, mtime=0) if file_format.endswith(".gz") else data
