"""Labelled rows with the ids of the fortnight job: 100 million users and 40 million items."""

import numpy as np

from scatterfit.synthetic.streams.tables import generate_labelled_table
from scatterfit.synthetic.streams.workload import StreamWorkload

FORTNIGHT_ROW_COUNT = 5_000_000_000
LABEL = "clicked"
OTHER_COLUMNS = ["impression_id", "event_time", "converted"]
OTHER_COLUMNS += ["click_probability", "conversion_probability"]


def generate_table(start, row_count, seed=0):
    """Return `LABEL` and the 20 features of consecutive impressions."""
    workload = StreamWorkload(row_count=FORTNIGHT_ROW_COUNT, seed=seed)
    table = generate_labelled_table(workload, np.arange(start, start + row_count))
    return table.drop_columns(OTHER_COLUMNS)
