import gzip
from itertools import repeat

import numpy as np
import pytest

from scatterfit.core.input_files import InputFile
from scatterfit.data.batches import concatenate_batches
from scatterfit.data.formats.interface import RowRequest, open_cursor
from scatterfit.data.sources.content import SequentialContent
from scatterfit.errors import InvalidInputError
from scatterfit.models.serving.serving_input import iterate_input_batches
from tests.data.helpers import (
    COLUMNS,
    CONFIG,
    compute_expected_rows,
    generate_lines,
    join_lines,
    make_line,
)

LINES = generate_lines(20)
UNLABELED_LINES = [line[2:] for line in LINES]


def parse_blocks(blocks):
    content = SequentialContent(InputFile("day_0", 1), blocks)
    return open_cursor(content, RowRequest(CONFIG, COLUMNS), 0, 1).read_rows(0, 1)


def test_files_with_and_without_labels_give_the_same_hashes(tmp_path):
    (tmp_path / "a").write_bytes(join_lines(LINES))
    (tmp_path / "b").write_bytes(gzip.compress(b"\r\n" + join_lines(UNLABELED_LINES, b"\r\n")))
    rows = concatenate_batches(
        list(iterate_input_batches([tmp_path / "a", tmp_path / "b"], CONFIG))
    )
    expected = [row[1:] for row in compute_expected_rows(LINES)]
    assert rows.hashes.tolist() == expected * 2
    assert np.isnan(rows.labels[len(LINES) :]).all()


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (None, "no input file matches"),
        (b"\n", "the input is empty"),
        (join_lines(LINES + UNLABELED_LINES), "line 21: expected 40"),
        (join_lines(UNLABELED_LINES + LINES), "line 21: expected 39"),
    ],
    ids=["missing", "empty", "label dropped", "label added"],
)
def test_invalid_file_is_rejected(tmp_path, content, message):
    if content is not None:
        (tmp_path / "rows").write_bytes(content)
    with pytest.raises(InvalidInputError, match=f"rows: {message}"):
        list(iterate_input_batches([tmp_path / "rows"], CONFIG))


def test_training_rows_need_a_label():
    with pytest.raises(InvalidInputError, match="day_0: line 1: expected 40"):
        list(parse_blocks([join_lines(UNLABELED_LINES)]))


def test_endless_line_is_rejected():
    with pytest.raises(InvalidInputError, match="day_0: line 1: the row is longer"):
        list(parse_blocks(repeat(b"x" * 1000)))


def test_criteo_value_that_equals_a_column_name_is_not_a_header(tmp_path):
    (tmp_path / "rows").write_bytes(make_line(token=b"C1") + b"\n" + make_line(token=b"," * 50))
    assert sum(len(batch.labels) for batch in iterate_input_batches(tmp_path, CONFIG)) == 2


def test_list_of_numbers_is_refused_with_the_accepted_types():
    with pytest.raises(InvalidInputError, match="a mapping from column names"):
        list(iterate_input_batches([1], CONFIG))


def test_url_is_refused_without_a_store():
    with pytest.raises(InvalidInputError, match="load_model reads URLs"):
        list(iterate_input_batches("s3://a/b", CONFIG))
