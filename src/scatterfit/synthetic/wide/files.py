"""The files of both tables, and what `generate_logs` writes for a `WideWorkload`.

As for the streams, each file is a function of the workload alone.
"""

import tomllib
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq

from scatterfit.core.concurrency import get_core_count
from scatterfit.core.grid import split_evenly
from scatterfit.synthetic.streams import example_job
from scatterfit.synthetic.wide import tables
from scatterfit.synthetic.wide.workload import VERSION_DELAY_SECONDS, WideWorkload

FILE_KEY_COUNT = 500_000
BLOCK_KEY_COUNT = 100_000
"""The items or users of a file, and of a row group."""
NUMERIC_NAMES = [
    *("visit_count", *tables.MEASURE_NAMES),
    *("item.price", "item.rating", "item.stock_count", "user.recent_click_count"),
]

_GENERATORS = {"items": tables.generate_item_table, "users": tables.generate_user_table}


class TableFile(NamedTuple):
    path: str
    """Relative to the directory of the streams."""
    table_name: str
    keys: range


def list_table_files(workload: WideWorkload) -> list[TableFile]:
    return [
        TableFile(f"{name}/part-{index:05d}.parquet", name, keys)
        for name, count in (("items", workload.item_count), ("users", workload.user_count))
        for index, keys in enumerate(split_evenly(count, -(-count // FILE_KEY_COUNT)))
    ]


def write_table_file(workload: WideWorkload, file: TableFile, directory: Path) -> None:
    starts = range(0, len(file.keys), BLOCK_KEY_COUNT)
    generate_table = _GENERATORS[file.table_name]
    blocks: list[pa.Table] = [
        generate_table(workload, file.keys[start : start + BLOCK_KEY_COUNT]) for start in starts
    ]
    path = directory / file.path
    path.parent.mkdir(parents=True, exist_ok=True)
    with pq.ParquetWriter(path, blocks[0].schema) as writer:
        for block in blocks:
            writer.write_table(block)


def write_files(
    workload: WideWorkload, directory: Path, holdout_directory: Path, holdout_row_count: int
) -> None:
    """Write the streams and the holdout, and both tables beside the streams."""
    example_job.write_files(workload, directory, holdout_directory, holdout_row_count)
    with ThreadPoolExecutor(get_core_count()) as executor:
        write_file = partial(write_table_file, workload, directory=directory)
        list(executor.map(write_file, list_table_files(workload)))


def create_job() -> dict[str, Any]:
    """Return the job of the streams, with all features and both lookups."""
    job = tomllib.loads(example_job.JOB_TEXT)
    names = ["user_id", "item_id", *tables.LOGGED_NAMES, *tables.CONTEXT_NAMES, *tables.LIST_NAMES]
    names += (f"item.{name}" for name in tables.ITEM_NAMES + tables.FURTHER_ITEM_NAMES)
    names += (f"user.{name}" for name in tables.USER_NAMES + tables.FURTHER_USER_NAMES)
    job["data"] |= {
        "numeric": NUMERIC_NAMES,
        "categorical": [*(name for name in names if name not in NUMERIC_NAMES), "is_favorite"],
        "vectors": ["item.embedding"],
        "derived": {"is_favorite": "item.category_id = user.favorite_category"},
        "lookups": {
            "item": {"input": "train/items", "keys": {"item_id": "id"}},
            "user": {
                "input": "train/users",
                "keys": {"user_id": "id"},
                "time": "updated_at",
                "delay_seconds": VERSION_DELAY_SECONDS,
            },
        },
    }
    return job
