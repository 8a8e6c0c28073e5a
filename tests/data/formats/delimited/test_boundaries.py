import random
from itertools import pairwise

import pytest
from msgspec.structs import replace

from scatterfit.data.features.columns import get_columns
from scatterfit.data.formats.text.detection import detect_schema
from scatterfit.data.formats.text.factory import create_parser
from tests.data import writers as formats
from tests.data.helpers import MemoryStorage, list_rows, read_file_range
from tests.data.writers import compute_expected_rows, encode_csv, generate_rows

CONFIG = replace(formats.CONFIG, max_skipped_row_count=10**9, quoting="standard")
COLUMNS = get_columns(CONFIG)


def read_ranges(text, offsets):
    storage = MemoryStorage(text)
    bounds = pairwise([0, *offsets, len(text)])
    return [
        batch for start, end in bounds for batch in read_file_range(storage, CONFIG, start, end)
    ]


def test_each_row_is_read_once_at_every_split_offset():
    rows = generate_rows(20)
    text = encode_csv(rows)
    expected = compute_expected_rows(rows)
    for offset in range(1, len(text)):
        assert list_rows(read_ranges(text, [offset])) == expected


@pytest.mark.parametrize(
    "site", ["\n1,2,3,a\n", "\n", '"\n"', "\n1,2,3,", "0,1,2,x\n" * 7000], ids=range(5)
)
def test_late_quoted_line_breaks_do_not_move_rows(site):
    plain_row = {"clicked": 0, "price": 1.0, "ad_id": 2, "site": "x" * 100}
    quoted_row = {**plain_row, "clicked": 1, "site": site}
    plain_count = 3000
    quoted_count = 300_000 // (len(site) + 12)
    text = encode_csv([plain_row] * plain_count + [quoted_row] * quoted_count, list(plain_row))
    offsets = [*sorted(random.Random(0).sample(range(1, len(text) - 40), 20))]
    batches = read_ranges(text, offsets + list(range(len(text) - 40, len(text))))
    plain, quoted = compute_expected_rows([plain_row, quoted_row])
    assert list_rows(batches) == [plain] * plain_count + [quoted] * quoted_count
    assert not any(batch.skipped_row_count for batch in batches)


@pytest.mark.parametrize("seed", range(3))
def test_ranges_of_malformed_text_agree_with_a_sequential_parser(seed):
    rng = random.Random(seed)
    pieces = [b"1,2,3,a\n", b'0,2,3,"', b'"\n', b'"', b"\n", b",", b"x" * 50, b"\r\n"]
    text = b"clicked,price,ad_id,site\n" + b"".join(rng.choices(pieces, k=40_000))
    schema = detect_schema(text, "", CONFIG, is_prediction=False)
    parser = create_parser("", schema, CONFIG, COLUMNS)
    rows = text[schema.header_size :]
    expected = [parser.parse_text(rows, len(rows), True, 10**9)[0]]
    batches = read_ranges(text, sorted(rng.sample(range(1, len(text)), 100)))
    assert list_rows(batches) == list_rows(expected)
    counts = [sum(batch.skipped_row_count for batch in part) for part in (batches, expected)]
    assert counts[0] == counts[1] > 0
