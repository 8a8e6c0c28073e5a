"""Quoted text that has two valid parses."""

import pytest
from msgspec.structs import replace

from scatterfit.data.text import boundaries
from scatterfit.errors import InvalidInputError
from tests.data.helpers import MemoryStorage, list_rows, read_file_range
from tests.data.text.test_damaged_text import CONFIG, SKIPPING_CONFIG, read_text


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the same bytes are also one quoted value"
)
def test_rows_between_stray_quotes_of_csv_are_read_or_counted():
    rows, skipped_count = read_text(b'label,a,b\n1,2,"large\n0,3,y\n0,4,55"\n', SKIPPING_CONFIG)
    assert len(rows) + skipped_count == 3


@pytest.mark.xfail(
    strict=True, raises=InvalidInputError, reason="the wrong parse stays within the skip limit"
)
def test_values_with_line_breaks_at_both_ends_are_read_with_a_large_skip_limit(monkeypatch):
    monkeypatch.setattr(boundaries, "MAX_LOOKBEHIND_SIZE", boundaries.LOOKBEHIND_SIZE)
    row = b'1,2,"\n  shoes\n "\n'
    text = b"label,a,b\n" + row * 20_000
    config = replace(CONFIG, max_skipped_row_count=10**7)
    batches = read_file_range(MemoryStorage(text), config, len(text) - len(row), len(text))
    assert list_rows(batches) == read_text(b"label,a,b\n" + row)[0]
