"""Writes the retail workload as Parquet files in `dt=/hour=` directories."""

import datetime
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import pyarrow.parquet as pq

from scatterfit.core.concurrency import get_core_count
from scatterfit.core.grid import split_evenly
from scatterfit.synthetic.retail_rows import FIRST_DAY, generate_retail_table
from scatterfit.synthetic.retail_workload import RetailWorkload

MAX_FILE_ROW_COUNT = 400_000
ROW_GROUP_ROW_COUNT = 100_000
JOB_TEXT = """\
[data]
train = "train"
holdout = "holdout"
label = "clicked"
weight = "weight"
filter = "NOT is_bot"
numeric = ["price", "rating", "birth_year", "position"]
categorical = [
  "user_id", "country", "device.os", "device.type", "page_type", "hour", "campaign_id",
  "product_id", "category_id", "query_tokens", "viewed_product_ids", "has_viewed", "weekday",
]
crosses = [
  ["page_type", "category_id"],
  ["campaign_id", "country"],
  ["device.os", "page_type", "category_id"],
]
segments = ["page_type", "campaign_id"]

[data.derived]
has_viewed = "array_contains(viewed_product_ids, product_id)"
weekday = "EXTRACT(dow FROM event_time)"
"""


class _File(NamedTuple):
    directory: Path
    hour_index: int
    part_index: int
    row_count: int


def write_retail_files(
    workload: RetailWorkload, train: Path, row_count: int, holdout: Path, holdout_row_count: int
) -> None:
    """Spread the rows evenly over the hours. The counts are those before downsampling."""
    hour_count = 24 * workload.day_count
    files = _plan_files(train, range(hour_count), row_count)
    files += _plan_files(holdout, range(hour_count, hour_count + 24), holdout_row_count)
    with ThreadPoolExecutor(get_core_count()) as executor:
        list(executor.map(lambda file: _write_file(workload, file), files))


def _plan_files(directory: Path, hours: range, row_count: int) -> list[_File]:
    return [
        _File(directory, hour_index, part_index, len(part))
        for hour_index, rows in zip(hours, split_evenly(row_count, len(hours)), strict=True)
        if rows
        for part_index, part in enumerate(
            split_evenly(len(rows), -(-len(rows) // MAX_FILE_ROW_COUNT))
        )
    ]


def _write_file(workload: RetailWorkload, file: _File) -> None:
    time = FIRST_DAY + datetime.timedelta(hours=file.hour_index)
    directory = file.directory / f"dt={time:%Y-%m-%d}" / f"hour={time:%H}"
    directory.mkdir(parents=True, exist_ok=True)
    table = generate_retail_table(workload, file.hour_index, file.part_index, file.row_count)
    path = directory / f"part-{file.part_index:05d}.parquet"
    pq.write_table(table, path, row_group_size=ROW_GROUP_ROW_COUNT)
