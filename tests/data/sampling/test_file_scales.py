"""Samples and rounds follow the rows of an input whose formats differ in their bytes per row."""

from fractions import Fraction

import numpy as np
import pytest

from scatterfit.data.inspection.training_sample import read_training_sample
from scatterfit.data.order.plan import ReadPlan
from scatterfit.planner.inputs import profile_dataset
from tests.data.inspection.test_order_choice import read_rounds
from tests.data.sampling.test_sample_coverage import (
    ENCODERS,
    ORDER_CHOICE,
    SAMPLING,
    generate_table,
    inspect_contents,
)
from tests.data.writers import encode_json_lines, encode_table

DAY_COUNT = 14
DAY_ROW_COUNT = 6000
ROW_COUNT = DAY_COUNT * DAY_ROW_COUNT
ROUND_COUNT = 7
SUFFIX_ENCODERS = {
    "csv": ENCODERS["csv"],
    "txt": ENCODERS["csv"],
    "csv.gz": ENCODERS["gzip"],
    "parquet": lambda table: encode_table(table, row_group_size=1000),
    "json": lambda table: encode_json_lines(table.to_pylist()),
}


@pytest.fixture(autouse=True)
def treat_input_as_large(monkeypatch):
    monkeypatch.setattr(f"{SAMPLING}.SMALL_INPUT_SIZE", 0)
    monkeypatch.setattr(f"{SAMPLING}.SAMPLE_ROW_COUNT", 100)
    monkeypatch.setattr(f"{ORDER_CHOICE}.MAX_RESIDENT_SIZE", 0)


def inspect_days(suffix, last_suffix, last_padding=300, last_row_count=DAY_ROW_COUNT):
    """The last day has an unused column of `last_padding` bytes."""
    contents = {}
    for day in range(1, DAY_COUNT + 1):
        is_last = day == DAY_COUNT
        row_count = last_row_count if is_last else DAY_ROW_COUNT
        table = generate_table(row_count, seed=day, note=["x" * last_padding * is_last] * row_count)
        day_suffix = last_suffix if is_last else suffix
        contents[f"dt=2027-01-{day:02}/part.{day_suffix}"] = SUFFIX_ENCODERS[day_suffix](table)
    return inspect_contents(contents)


def check_round_sizes(inspection):
    rounds = read_rounds(inspection.dataset, inspection.sampler.source, ROUND_COUNT)
    row_counts = [len(labels) for labels, _ in rounds]
    assert sum(row_counts) == ROW_COUNT
    assert max(row_counts) < 1.3 * ROW_COUNT / ROUND_COUNT


@pytest.mark.parametrize(
    "suffixes", [("parquet", "json"), ("csv.gz", "csv"), ("json", "parquet")], ids="-".join
)
def test_mixed_formats_are_divided_by_rows(suffixes):
    inspection = inspect_days(*suffixes)
    dataset = inspection.dataset
    assert not dataset.order.is_mixed
    assert dataset.summary.row_count == pytest.approx(ROW_COUNT, rel=0.1)
    assert dataset.size / dataset.layout.row_size == pytest.approx(ROW_COUNT, rel=0.1)
    check_round_sizes(inspection)
    sample = read_training_sample(dataset, inspection, ROW_COUNT // 2)
    assert sample.row_count == pytest.approx(ROW_COUNT // 2, rel=0.15)
    file_indices = [part.file_index for part in inspection.samples if not part.is_probe]
    assert np.bincount(file_indices).max() < len(file_indices) / 4


def test_planner_knows_the_bytes_of_the_largest_task():
    dataset = inspect_days("parquet", "json").dataset
    interval = Fraction(99, 100), Fraction(1)
    (window,) = ReadPlan(dataset, 1).list_windows(interval, interval)
    byte_ratio = 100 * sum(part.size for part in window.streams[0]) / dataset.size
    assert byte_ratio == pytest.approx(profile_dataset(dataset).max_byte_ratio, rel=0.01)
    assert 2 < byte_ratio <= 8


@pytest.mark.parametrize(
    "arguments",
    [("csv", "csv", 0), ("csv", "txt", 0), ("csv", "csv.gz", 0, 10), ("parquet", "json", 0, 10)],
    ids=str,
)
def test_one_format_or_a_negligible_second_one_is_divided_by_bytes(arguments):
    assert inspect_days(*arguments).dataset.file_scales == ()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one format has one scale")
def test_wider_rows_of_the_same_format_are_divided_by_rows():
    check_round_sizes(inspect_days("csv", "csv"))
