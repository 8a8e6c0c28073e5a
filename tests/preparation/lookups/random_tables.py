"""Random logs and lookup tables in every format, and their join in DuckDB."""

import gzip
import random
import uuid
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq

from scatterfit.core.input_files import InputFile
from tests.data.writers import encode_json_lines

START_TIME = 1_772_323_200  # 2026-03-01
FORMATS = ("parquet", "csv", "csv.gz", "jsonl")
KEY_KINDS = {
    "integer": (lambda key: key - 5, pa.int64()),
    "large integer": (lambda key: 2**63 + key, pa.uint64()),
    "digits": (lambda key: str(key - 5), pa.string()),
    "float": (lambda key: float(key - 5), pa.float64()),
    "text": (lambda key: f"key {key}", pa.string()),
    "uuid": (lambda key: str(uuid.UUID(int=key * 7919 + 2**100)), pa.string()),
    "upper uuid": (lambda key: uuid.UUID(int=key * 7919 + 2**100).hex.upper(), pa.string()),
}
KEY_KIND_PAIRS = [
    *((kind, kind) for kind in KEY_KINDS),
    ("integer", "digits"),
    ("float", "integer"),
    ("uuid", "upper uuid"),
]


def write_files(table, directory, file_format, file_count=1, row_group_size=37):
    """Return the files in the order of their listing, which is that of the rows."""
    Path(directory).mkdir(parents=True, exist_ok=True)
    files = []
    bounds = np.linspace(0, len(table), file_count + 1).astype(int)
    for index in range(file_count):
        part = table[bounds[index] : bounds[index + 1]]
        path = Path(directory, f"part-{index}.{file_format}").absolute()
        if file_format == "parquet":
            pq.write_table(part, path, row_group_size=row_group_size)
        elif file_format == "jsonl":
            names = [field.name for field in part.schema if pa.types.is_timestamp(field.type)]
            for name in names:
                index = part.schema.get_field_index(name)
                part = part.set_column(index, name, part[name].cast(pa.string()))
            path.write_bytes(encode_json_lines(part.to_pylist()))
        else:
            sink = pa.BufferOutputStream()
            pyarrow.csv.write_csv(part, sink)
            text = sink.getvalue().to_pybytes()
            path.write_bytes(gzip.compress(text) if file_format.endswith("gz") else text)
        files.append(InputFile(str(path), path.stat().st_size))
    return files


def create_times(seconds):
    return pa.array([s if s is None else START_TIME + s for s in seconds], pa.timestamp("s"))


class RandomCase:
    """Logs, and a table whose column `serial` identifies each version."""

    def __init__(self, seed, row_count=400):
        rng = random.Random(seed)
        self.has_versions = rng.random() < 0.7
        self.is_composite = rng.random() < 0.3
        self.delay_seconds = rng.choice([0, 0, 3]) * self.has_versions
        self.log_format, self.table_format = rng.choice(FORMATS), rng.choice(FORMATS)
        self.log_file_count, self.table_file_count = rng.randint(1, 3), rng.randint(1, 3)
        self._log_kind, self._table_kind = rng.choice(KEY_KIND_PAIRS)
        key_count = rng.choice([3, 30, 300])

        def draw_key(bot_share):
            if rng.random() < 0.1:
                return None
            return 0 if rng.random() < bot_share else rng.randrange(key_count)

        def draw_time(lower, upper):
            return None if rng.random() < 0.05 else rng.randint(lower, upper)

        bot_share = rng.choice([0, 0.5])
        # Few distinct times give ties, and the table has versions before and after all rows.
        rows = [(draw_key(bot_share), draw_key(0.8), draw_time(0, 40)) for _ in range(row_count)]
        if rng.random() < 0.5:
            rows.sort(key=lambda row: row[2] or 0)
        versions = [(draw_key(bot_share), draw_key(0.8), draw_time(-5, 50)) for _ in range(300)]
        if not self.has_versions:
            versions = list({row[: 1 + self.is_composite]: row for row in versions}.values())
        self._rows = self._create_table(rows, "position")
        self._versions = self._create_table(versions, "serial")
        self._labels = [int(rng.random() < 0.3) for _ in rows]

    def _create_table(self, rows, index_name):
        keys, regions, seconds = zip(*rows, strict=True)
        columns = {"key": pa.array(keys, pa.int64()), "region": pa.array(regions, pa.int64())}
        return pa.table(columns | {"time": create_times(seconds), index_name: range(len(rows))})

    def _spell_keys(self, table, kind):
        convert, key_type = KEY_KINDS[kind]
        keys = [key if key is None else convert(key) for key in table["key"].to_pylist()]
        return table.set_column(0, "key", pa.array(keys, key_type))

    def write_inputs(self):
        """Return the files of the logs and of the table."""
        logs = self._spell_keys(self._rows, self._log_kind).append_column("label", [self._labels])
        table = self._spell_keys(self._versions, self._table_kind)
        table = table.rename_columns(["id", "area", "updated_at", "serial"])
        return (
            write_files(logs, "logs", self.log_format, self.log_file_count),
            write_files(table, "table", self.table_format, self.table_file_count),
        )

    def create_data_table(self):
        lookup = {"input": "table", "keys": {"key": "id"}}
        if self.is_composite:
            lookup["keys"]["region"] = "area"
        if self.has_versions:
            lookup |= {"time": "updated_at", "delay_seconds": self.delay_seconds}
        return {
            "train": "logs",
            "time": "time",
            "categorical": ["position", "user.serial"],
            "lookups": {"user": lookup | {"min_match_rate": 0}},
        }

    def join_in_duckdb(self):
        """Return the `serial` of each row."""
        connection = duckdb.connect(config={"threads": 1})
        connection.register("logs", self._rows)
        connection.register("versions", self._versions)
        condition = "l.key = v.key" + " AND l.region = v.region" * self.is_composite
        join = f"LEFT JOIN versions v ON {condition}"
        if self.has_versions:
            # An ASOF JOIN chooses any of the versions with equal times.
            partition = "key, time" + ", region" * self.is_composite
            join = (
                f"ASOF LEFT JOIN (SELECT *, time + INTERVAL {self.delay_seconds} SECONDS AS start "
                "FROM versions WHERE time IS NOT NULL QUALIFY row_number() OVER "
                f"(PARTITION BY {partition} ORDER BY serial DESC) = 1) v "
                f"ON {condition} AND l.time >= v.start"
            )
        query = f"SELECT v.serial FROM logs l {join} ORDER BY l.position"
        return [serial for (serial,) in connection.execute(query).fetchall()]
