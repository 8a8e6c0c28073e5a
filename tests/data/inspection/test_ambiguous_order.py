"""Rows whose order only `data.time` can tell from a sort key or a partition key."""

from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pytest

from tests.data.inspection.test_order_choice import CAMPAIGN, generate_rows
from tests.service.submission.time_helpers import inspect_job

NAMES = ["label", "campaign", "ad", "site", "ranker", "sequence"]


def write_parts(rows, template, file_count):
    for index, part in enumerate(np.array_split(rows, file_count)):
        path = Path(template.format(index))
        path.parent.mkdir(parents=True, exist_ok=True)
        pyarrow.csv.write_csv(pa.table(list(part.T), NAMES[: rows.shape[1]]), path)


@pytest.mark.parametrize("size_limit", [0, 10**8])
@pytest.mark.parametrize("file_count", [1, 10])
@pytest.mark.parametrize("is_sorted_by_campaign", [False, True])
def test_time_tells_a_feature_that_changes_in_steps_from_a_sort_key(
    size_limit, file_count, is_sorted_by_campaign, monkeypatch
):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", size_limit)
    monkeypatch.setattr("scatterfit.data.times.declared.MAX_SCANNED_SIZE", size_limit)
    rows = generate_rows()
    indices = np.arange(len(rows))
    rows = np.column_stack([rows, 5 * indices // len(rows), indices])
    if is_sorted_by_campaign:
        rows = rows[np.argsort(rows[:, CAMPAIGN], kind="stable")]
    write_parts(rows, "logs/part-{}", file_count)
    order = inspect_job("logs", categorical=NAMES[1:5], time="sequence").train.order
    assert order.is_mixed == order.shuffles_blocks == is_sorted_by_campaign
