import gzip

import pytest
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.errors import InvalidInputError
from scatterfit.models.serving.serving_input import iterate_input_batches
from tests.data.helpers import BYTE_ORDER_MARK, MemoryStorage, list_rows, read_file_range

CONFIG = DataConfig(train=(), label="clicked", categorical=("ad_id", "site"))
ROWS = b"0,7,a.com\n1,8,site\n"
HEADERS = {
    "plain": b"clicked,ad_id,site\n",
    "byte order mark and CRLF": BYTE_ORDER_MARK + b"clicked,ad_id,site\r\n",
    "quotes": BYTE_ORDER_MARK + b'"clicked","ad_id","site"\r\n',
    "spaces": b"clicked, ad_id, site\n",
    "another letter case": b"CLICKED,AD_ID,Site\n",
    "another order": b"site,clicked,ad_id\n",
}


def predict_rows(path, content, config=CONFIG):
    path.write_bytes(content)
    return list_rows(iterate_input_batches(path, config))


@pytest.mark.parametrize("compress", [bytes, gzip.compress])
@pytest.mark.parametrize("first", ["plain", "quotes", "spaces"])
@pytest.mark.parametrize("repeated", HEADERS)
def test_repeated_header_gets_no_prediction(tmp_path, first, repeated, compress):
    content = HEADERS[first] + ROWS * 50 + HEADERS[repeated] + ROWS
    with pytest.raises(InvalidInputError, match="line 102: repeated header"):
        predict_rows(tmp_path / "merged", compress(content))


@pytest.mark.parametrize("header", [b",site,ad_id\n", b"caf\xe9,site,ad_id\n"])
def test_header_with_an_empty_or_undecodable_name_is_recognized(tmp_path, header):
    with pytest.raises(InvalidInputError, match="line 4: repeated header"):
        predict_rows(tmp_path / "merged", header + ROWS + header)


@pytest.mark.parametrize("repeated", HEADERS)
def test_repeated_header_is_skipped_once_for_every_range_split(repeated):
    """The label is a partition directory, so the header is otherwise a valid row."""
    config = replace(CONFIG, label="label", max_skipped_row_count=1)
    content = HEADERS["plain"] + ROWS + HEADERS[repeated] + ROWS
    storage = MemoryStorage(content)
    storage.contents = {"label=1/part": content}
    storage.files = [replace(storage.files[0], name="label=1/part")]

    def read_range(start, end, config=config):
        return read_file_range(storage, config, start, end)

    for split in range(1, len(content)):
        batches = read_range(0, split) + read_range(split, len(content))
        assert len(list_rows(batches)) == 4
        assert sum(batch.skipped_row_count for batch in batches) == 1
    with pytest.raises(InvalidInputError, match="byte offset 38: repeated header"):
        read_range(30, len(content), replace(config, max_skipped_row_count=0))


def test_rows_that_resemble_the_header_are_valid(tmp_path):
    content = HEADERS["plain"] + b"c,ad_id,site\nsite,site,site\n,,\n"
    assert len(predict_rows(tmp_path / "rows", content)) == 3


def test_row_may_equal_a_header_of_column_numbers(tmp_path):
    config = DataConfig(train=(), label="0", categorical=("1", "2"))
    assert len(predict_rows(tmp_path / "rows", b"0,1,2\n1,5,5\n0,1,2\n", config)) == 2
