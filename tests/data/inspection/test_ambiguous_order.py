"""Rows whose order only `data.time` can tell from a sort key or a partition key."""

from contextlib import suppress
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pytest

from scatterfit.errors import InvalidInputError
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


def write_partitions(key, correlation, seed=0, partition_count=12):
    """The click rates of the ads have `correlation` between consecutive partitions."""
    generator = np.random.default_rng(seed)
    logits = generator.normal(size=100)
    parts = []
    for _ in range(partition_count):
        logits = correlation * logits + generator.normal(0, (1 - correlation**2) ** 0.5, 100)
        campaigns, ads = generator.integers(0, 100, (2, 2000))
        labels = generator.random(2000) < 1 / (1 + np.exp(1.5 - logits[ads]))
        parts.append(np.column_stack([labels, campaigns, ads]))
    write_parts(np.vstack(parts), f"logs/{key}={{:02}}/part", partition_count)


def test_integer_partition_along_which_the_rows_drift_needs_a_declaration():
    write_partitions("batch", correlation=0.9)
    with pytest.raises(InvalidInputError, match=r"Set data\.time to 'batch'"):
        inspect_job("logs", categorical=NAMES[1:3])
    assert not inspect_job("logs", categorical=NAMES[1:3], time="batch").train.order.is_mixed


@pytest.mark.parametrize("key", ["hour", "load_hour", "ingestHr"])
def test_hour_partition_keeps_its_order_under_any_name(key):
    write_partitions(key, correlation=0.9)
    assert not inspect_job("logs", categorical=NAMES[1:3]).train.order.is_mixed


@pytest.mark.parametrize("correlation", [0, 1])
@pytest.mark.parametrize("partition_count", [8, 16])
def test_unrelated_or_equal_partitions_are_interleaved(correlation, partition_count):
    write_partitions("region", correlation, partition_count, partition_count)
    assert inspect_job("logs", categorical=NAMES[1:3]).train.order.file_groups


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the feature looks like a sort key")
def test_feature_that_changes_in_steps_keeps_file_order_without_a_declared_time():
    rows = generate_rows()
    rankers = 5 * np.arange(len(rows)) // len(rows)
    write_parts(np.column_stack([rows, rankers]), "logs/part-{}", 10)
    with suppress(InvalidInputError):
        assert not inspect_job("logs", categorical=NAMES[1:5]).train.order.is_mixed
