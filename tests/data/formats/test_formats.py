from fractions import Fraction
from itertools import chain, pairwise
from unittest.mock import patch

import msgspec
import numpy as np
import pytest
import zstandard
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from scatterfit.core.rows import RowOptions
from scatterfit.data.batches import collect_batches
from scatterfit.data.dataset import Dataset
from scatterfit.data.row_order import RowOrder
from scatterfit.errors import InvalidInputError
from tests.data import writers as formats
from tests.data.helpers import MemoryStorage, create_reader, list_rows, read_batches, read_intervals
from tests.data.writers import CONFIG, ENCODERS, compute_expected_rows, generate_rows

ROWS = generate_rows(60)
HEADER = b"clicked,price,ad_id,site\n"


@pytest.fixture(params=[0, 10**8], ids=["large", "small"])
def _any_size(request, monkeypatch):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", request.param)


def read_all(storage, config=CONFIG, **arguments):
    reader = create_reader(storage, config=config, **arguments)
    batches = read_batches(reader, [Fraction(index, 17) for index in range(1, 17)])
    return collect_batches(list(chain(*batches)), reader.dataset.columns)


@settings(deadline=None, derandomize=True)
@given(
    st.data(),
    st.lists(st.integers(0, len(ROWS)), max_size=5),
    st.lists(st.fractions(0, 1), max_size=12),
    st.sampled_from([0, 10**8]),
    st.integers(1, 8),
)
def test_mixed_formats_give_each_row_once_in_order(
    data, boundaries, positions, small_input_size, shard_count
):
    contents = [
        ENCODERS[data.draw(st.sampled_from(list(ENCODERS)))](ROWS[start:end])
        for start, end in pairwise([0, *sorted(boundaries), len(ROWS)])
    ]
    storage = MemoryStorage(*contents, b"")
    with (
        patch("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", small_input_size),
        patch("scatterfit.data.sources.content.READ_SIZE", 300),
        patch("scatterfit.data.sources.content.DECOMPRESSED_BLOCK_SIZE", 200),
    ):
        reader = create_reader(storage, shard_count, CONFIG)
        assert list(chain(*read_intervals(reader, positions))) == compute_expected_rows(ROWS)
    assert msgspec.json.decode(msgspec.json.encode(reader.dataset), type=Dataset) == reader.dataset


@pytest.mark.usefixtures("_any_size")
@pytest.mark.parametrize("name", ["csv", "gzip", "parquet"])
def test_numeric_values_and_real_labels(name):
    rows = [{**row, "clicked": index - 5} for index, row in enumerate(ROWS)]
    batch = read_all(MemoryStorage(ENCODERS[name](rows)), options=RowOptions(True, True))
    assert batch.labels.tolist() == list(range(-5, 55))
    expected = np.array([[row["price"]] for row in rows], np.float32)
    np.testing.assert_array_equal(batch.numeric_values, expected)


@pytest.mark.usefixtures("_any_size")
@pytest.mark.parametrize("name", ["csv", "zstd", "parquet"])
def test_each_skipped_row_is_counted_once(name):
    rows = [{**row, "clicked": 5} if index % 6 == 0 else row for index, row in enumerate(ROWS)]
    storage = MemoryStorage(ENCODERS[name](rows), ENCODERS["gzip"](rows[:1]))
    batch = read_all(storage, replace(CONFIG, max_skipped_row_count=11))
    assert list_rows([batch]) == compute_expected_rows([r for r in rows if r["clicked"] != 5])
    assert batch.skipped_row_count == 11
    with pytest.raises(InvalidInputError, match=r"day_0: .* invalid label .*row_count = 9"):
        read_all(storage, replace(CONFIG, max_skipped_row_count=9))


@pytest.mark.usefixtures("_any_size")
@pytest.mark.parametrize("name", ["csv", "parquet"])
def test_shuffled_order_is_a_seeded_permutation(name):
    storage = MemoryStorage(ENCODERS[name](ROWS))
    orders = [RowOrder(shuffles_blocks=True, seed=seed) for seed in (1, 1, 2)]
    first, again, other = (list_rows([read_all(storage, order=order)]) for order in orders)
    assert first == again != other
    assert sorted(first) == sorted(other) == sorted(compute_expected_rows(ROWS))


@pytest.mark.usefixtures("_any_size")
@pytest.mark.parametrize("is_parquet", [False, True])
def test_partition_directories_are_columns(is_parquet):
    rows = [{**row, "clicked": 1, "site": "a/b", "ad_id": None} for row in ROWS]
    content = formats.encode_csv(rows, ["ignored", "price"])
    if is_parquet:
        content = formats.encode_table(formats.create_table(rows).select(["price"]))
    storage = MemoryStorage(content)
    name = "logs/clicked=true/site=a%2Fb/ad_id=__HIVE_DEFAULT_PARTITION__/part-0"
    storage.contents[name], storage.files = content, [replace(storage.files[0], name=name)]
    assert list_rows([read_all(storage)]) == compute_expected_rows(rows)


@pytest.mark.parametrize(
    ("quoting", "text", "site"),
    [
        ("backslash", b'"a \\"b\\\\"', 'a "b\\'),
        ("backslash", rb"\,a\,b", ",a,b"),
        ("backslash", rb"C:\logs\\", r"C:\logs\\"),
        ("none", b'"a" b', '"a" b'),
        ("standard", b'5" disk', '5" disk'),
        ("standard", b' "a,b" ', "a,b"),
    ],
)
def test_quoting_styles(quoting, text, site):
    batch = read_all(MemoryStorage(HEADER + b"1,,7," + text), replace(CONFIG, quoting=quoting))
    row = {"clicked": 1, "price": None, "ad_id": 7, "site": site}
    assert list_rows([batch]) == compute_expected_rows([row])


INVALID_CONTENTS = {
    "no column is named 'site'": b"clicked,price,ad_id\n1,2,3\n",
    "2 columns are named 'site'": b"site," + HEADER,
    "line 4: expected 4 comma-separated fields, found 3": HEADER + b'1,2,3,"a\nb"\n1,2,3\n',
    "line 2: the quote in column 4 is not closed": HEADER + b'1,2,3,"a\n1,2,3,b\n',
    "line 2: text follows the closing quote in column 4": HEADER + b'1,2,3,"a"b\n',
    "line 2: invalid number '1,5' in column 2": HEADER + b'1,"1,5",3,a\n',
    "line 2: the row is longer than the limit": HEADER + b"1,2,3," + b"x" * 70_000,
    "10004 columns are more than the limit": b"x," * 10_000 + HEADER,
    "the file is UTF-16": HEADER.decode().encode("utf-16"),
    "zip data is not supported": b"PK\x03\x04" + bytes(20),
    "truncated zstd": zstandard.compress(formats.encode_csv(ROWS))[:-3],
    "corrupt zstd": zstandard.compress(formats.encode_csv(ROWS)) + b"garbage",
    "corrupt or truncated Parquet": ENCODERS["parquet"](ROWS)[:-3],
}


@pytest.mark.parametrize("cause", INVALID_CONTENTS)
def test_invalid_file_is_rejected_with_its_cause(cause):
    with pytest.raises(InvalidInputError, match=f"day_0: {cause}"):
        read_all(MemoryStorage(INVALID_CONTENTS[cause]))
