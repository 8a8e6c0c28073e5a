"""What `generate_logs` writes for a `StreamWorkload`."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pyarrow.parquet as pq

from scatterfit.core.concurrency import get_core_count
from scatterfit.synthetic.streams.files import list_stream_files, write_stream_file
from scatterfit.synthetic.streams.tables import generate_labelled_table, list_holdout_indices
from scatterfit.synthetic.streams.workload import WINDOW_SECONDS, StreamWorkload

JOB_TEXT = f"""\
[data]
train = "train/impressions"
holdout = "holdout"
time = "event_time"
row_id = "impression_id"
label = ["clicked", "converted"]
conditional_labels = {{ converted = "clicked" }}
serving_values = {{ position = 1 }}
numeric = ["visit_count", "price", "rating"]
categorical = [
    "user_id", "country", "city_id", "os", "device_type", "age_group",
    "item_id", "campaign_id", "advertiser_id", "category_id", "brand_id",
    "site_id", "placement_id", "page_type", "position", "hour", "weekday",
]

[data.events.clicked]
input = "train/clicks"
key = "impression_id"
time = "event_time"
window_seconds = {list(WINDOW_SECONDS["clicks"])}

[data.events.converted]
input = "train/conversions"
key = "impression_id"
time = "event_time"
window_seconds = {list(WINDOW_SECONDS["conversions"])}

[model]
type = "deepfm"
"""


def write_files(
    workload: StreamWorkload, directory: Path, holdout_directory: Path, holdout_row_count: int
) -> None:
    """Write all streams, and up to `holdout_row_count` labelled rows of the following day."""
    with ThreadPoolExecutor(get_core_count()) as executor:
        write_file = partial(write_stream_file, workload, directory=directory)
        list(executor.map(write_file, list_stream_files(workload)))
    table = generate_labelled_table(workload, list_holdout_indices(workload, holdout_row_count))
    path = holdout_directory / "part-00000.parquet"
    pq.write_table(table.drop_columns("impression_id"), path, row_group_size=50_000)
