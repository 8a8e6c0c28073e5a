"""The order of inputs that are too large for a count or a scan of their labels."""

import pyarrow as pa
import pytest

from scatterfit.errors import InvalidInputError
from tests.data.inspection import test_sample_coverage
from tests.data.inspection.test_sample_coverage import ORDER_CHOICE, generate_table, inspect_tables

large_input = test_sample_coverage.large_input


def inspect_late_file(click_rate):
    parts = [generate_table(300_000, 0.005), generate_table(1000, click_rate)]
    return inspect_tables({f"part-{i}": part for i, part in enumerate(parts)}, "csv").dataset


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a block with a majority of clicks counts"
)
def test_late_file_with_a_minority_of_clicks_is_mixed(large_input):
    assert inspect_late_file(0.3).order.is_mixed


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="without a scan, only runs of one label count"
)
def test_impure_late_file_is_mixed_if_the_labels_cannot_be_scanned(large_input, monkeypatch):
    monkeypatch.setattr(f"{ORDER_CHOICE}.MAX_SCANNED_SIZE", 0)
    assert inspect_late_file(0.9).order.is_mixed


@pytest.mark.xfail(
    strict=True, raises=InvalidInputError, reason="appended late clicks give the same probe"
)
def test_short_final_run_of_clicks_is_accepted(large_input, monkeypatch):
    monkeypatch.setattr(f"{ORDER_CHOICE}.MAX_SCANNED_SIZE", 0)
    table = pa.concat_tables([generate_table(400_000, 0.1), generate_table(260, 1)])
    assert not inspect_tables({"part": table}, "csv").dataset.order.is_mixed
