import pytest

from scatterfit.data.schema import MAX_ROW_SIZE, create_criteo_schema
from scatterfit.data.text.ranges import OVERLAP_SIZE, read_text_range
from scatterfit.errors import InvalidInputError
from tests.data import helpers
from tests.data.helpers import MemoryStorage, join_lines, list_rows, make_line


def read_range(storage, start, end):
    file = storage.files[0]
    schema = create_criteo_schema(39)
    return read_text_range(file, schema, start, end, helpers.CONFIG, helpers.COLUMNS, storage)


def read_both_halves(storage, offset):
    (file,) = storage.files
    ranges = [(0, offset), (offset, file.size)]
    return list_rows(read_range(storage, start, end) for start, end in ranges)


@pytest.mark.parametrize("separator", [b"\n", b"\r\n", b"\n\n  \r\n"])
def test_each_row_is_read_once_at_every_split_offset(separator):
    lines = helpers.generate_lines(4)
    text = helpers.BYTE_ORDER_MARK + separator.join(lines)
    expected = helpers.compute_expected_rows(lines)
    for offset in range(1, len(text)):
        assert read_both_halves(MemoryStorage(text), offset) == expected


@pytest.mark.parametrize("offset", [1, 50, 51, 52, 53, 5000, MAX_ROW_SIZE, MAX_ROW_SIZE + 51])
def test_line_size_limit_does_not_depend_on_the_split(offset):
    longest_line = make_line().ljust(MAX_ROW_SIZE, b"x")
    lines = [make_line(), longest_line, make_line()]
    expected = helpers.compute_expected_rows(lines)
    assert read_both_halves(MemoryStorage(join_lines(lines)), offset) == expected
    lines[1] += b"x"
    with pytest.raises(InvalidInputError, match=r"day_0: row at byte offset 50: .* longer than"):
        read_both_halves(MemoryStorage(join_lines(lines)), offset)


def test_range_takes_one_read():
    storage = MemoryStorage(join_lines(helpers.generate_lines(200)))
    read_range(storage, 1000, 9000)
    assert storage.read_sizes == [8001 + OVERLAP_SIZE]
