"""Delimited text as spreadsheets save it: with CR line ends, and with rows of only delimiters."""

import csv

import pytest
from msgspec.structs import replace

from scatterfit.data.formats.text.detection import detect_schema
from scatterfit.models.serving.serving_input import iterate_input_batches
from tests.data.formats.test_formats import read_all
from tests.data.helpers import MemoryStorage, list_rows
from tests.data.writers import CONFIG, compute_expected_rows, encode_csv, generate_rows

ROWS = [row for row in generate_rows(40) if "\r" not in row["site"]]
CONFIGS = [CONFIG, replace(CONFIG, filter="clicked IS NULL OR clicked >= 0")]


@pytest.mark.parametrize("config", CONFIGS)
def test_lines_may_end_with_cr_and_quoted_values_may_have_line_feeds(config):
    text = encode_csv(ROWS, lineterminator="\r", quoting=csv.QUOTE_NONNUMERIC)
    assert detect_schema(text, "", config, is_prediction=False).is_sequential
    assert list_rows([read_all(MemoryStorage(text), config)]) == compute_expected_rows(ROWS)


@pytest.mark.parametrize("first_row", [b"1,2,3,a\rb\n", b'1,2,3,"a\rb"\n', b"1,2,3,a\r\r\n"])
def test_stray_cr_is_not_a_line_end(first_row):
    config = replace(CONFIG, column_names=("clicked", "price", "ad_id", "site"))
    assert not detect_schema(first_row + b"0,2,3,a\n", "", config, False).is_sequential


@pytest.mark.parametrize("config", CONFIGS)
@pytest.mark.parametrize("empty_row", [b",,,,\r\n", b",,\n"])
def test_training_ignores_rows_of_only_delimiters(config, empty_row):
    text = empty_row + encode_csv(ROWS) + empty_row + b'"","","","",""\n' + empty_row.rstrip()
    batch = read_all(MemoryStorage(text), config)
    assert (list_rows([batch]), batch.skipped_row_count) == (compute_expected_rows(ROWS), 0)


@pytest.mark.parametrize("header", [b"price,ad_id,site\n", b""])
def test_prediction_scores_rows_of_only_delimiters(tmp_path, header):
    (tmp_path / "rows.csv").write_bytes(header + b",,\n1,2,a\n,,\n")
    config = replace(CONFIG, column_names=("clicked", "price", "ad_id", "site"))
    assert sum(batch.row_count for batch in iterate_input_batches(tmp_path, config)) == 3
