"""Labelled rows with the ids of the fortnight job: 100 million users and 40 million items."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from scatterfit.core.concurrency import get_core_count
from scatterfit.core.labels import UNMET
from scatterfit.core.rows import RowBatch
from scatterfit.synthetic.streams.tables import generate_labelled_table
from scatterfit.synthetic.streams.workload import StreamWorkload

FORTNIGHT_ROW_COUNT = 5_000_000_000
HOLDOUT_ROW_COUNT = 200_000
LABEL = "clicked"
LABELS = [LABEL, "converted"]
NUMERIC_NAMES = ["visit_count", "price", "rating"]
OTHER_COLUMNS = ["impression_id", "event_time", "click_probability", "conversion_probability"]


def generate_table(start, row_count, seed=0, total_row_count=FORTNIGHT_ROW_COUNT):
    """Return `LABELS` and the 20 features of consecutive impressions."""
    workload = StreamWorkload(row_count=total_row_count, seed=seed)
    table = generate_labelled_table(workload, np.arange(start, start + row_count))
    return table.drop_columns(OTHER_COLUMNS)


def list_categorical_names():
    return generate_table(0, 1).drop_columns([*LABELS, *NUMERIC_NAMES]).column_names


def generate_batch(start, row_count, negative_rate, total_row_count):
    """Return the clicked rows and `negative_rate` of the others, with both labels."""
    table = generate_table(start, row_count, total_row_count=total_row_count)
    is_sampled = np.random.default_rng(start).random(row_count) < negative_rate
    table = table.filter(is_sampled | (table[LABEL].to_numpy() > 0))
    columns = []
    for index, column in enumerate(table.drop_columns(LABELS).columns):
        if pa.types.is_integer(column.type):
            values = column.to_numpy()
        elif pa.types.is_floating(column.type):  # Stands for the bins of a numeric feature.
            values = 8 * np.log1p(column.to_numpy())
        else:
            values = pc.index_in(column, column.unique().sort()).to_numpy()
        mixed = (values.astype(np.uint64) + np.uint64(index << 40)) * np.uint64(0x9E3779B97F4A7C15)
        columns.append((mixed ^ mixed >> 29) * np.uint64(0xBF58476D1CE4E5B9) >> 32)
    clicked, converted = (table[name].to_numpy().astype(np.uint8) for name in LABELS)
    return RowBatch(
        clicked.astype(np.float32),
        np.stack(columns, axis=1).astype(np.uint32),
        label_flags=np.stack([clicked, converted | UNMET * (1 - clicked)], axis=1),
    )


def write_logs(directory, row_count, file_row_count=500_000, group_row_count=50_000):
    """Write Parquet files to the subdirectories `train` and `holdout`."""
    starts = range(0, row_count, file_row_count)
    parts = [("train", start, min(file_row_count, row_count - start)) for start in starts]
    parts.append(("holdout", row_count, HOLDOUT_ROW_COUNT))

    def write_file(part):
        role, start, count = part
        (directory / role).mkdir(parents=True, exist_ok=True)
        path = directory / role / f"{start:012}.parquet"
        pq.write_table(generate_table(start, count), path, row_group_size=group_row_count)

    with ThreadPoolExecutor(get_core_count()) as executor:
        list(executor.map(write_file, parts))
