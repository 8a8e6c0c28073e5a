import pytest
from msgspec.structs import replace

from scatterfit.errors import InvalidInputError
from scatterfit.models.serving.serving_input import iterate_input_batches
from tests.data.formats.test_formats import read_all
from tests.data.helpers import MemoryStorage, list_rows
from tests.data.writers import CONFIG, compute_expected_rows, encode_csv, generate_rows

ROWS = generate_rows(40)
NAMES = ("site", "clicked", "ignored", "price", "ad_id")
NAMED = replace(CONFIG, column_names=NAMES)


def encode_without_header(names=NAMES, **dialect):
    return encode_csv(ROWS, names, **dialect).partition(b"\n")[2]


@pytest.mark.parametrize("delimiter", ",\t;|\x01^")
def test_column_names_replace_the_header(delimiter):
    config = replace(NAMED, delimiter="^") if delimiter == "^" else NAMED
    storage = MemoryStorage(encode_without_header(delimiter=delimiter))
    assert list_rows([read_all(storage, config)]) == compute_expected_rows(ROWS)


def test_header_takes_precedence_over_column_names():
    storage = MemoryStorage(
        encode_csv(ROWS, NAMES), encode_csv(ROWS, NAMES[::-1], delimiter="\x01")
    )
    assert list_rows([read_all(storage, NAMED)]) == compute_expected_rows(ROWS * 2)


@pytest.mark.parametrize("names", [NAMES, [name for name in NAMES if name != "clicked"]])
def test_prediction_takes_rows_with_or_without_the_label(names, tmp_path):
    (tmp_path / "rows").write_bytes(encode_without_header(names))
    rows = list_rows(iterate_input_batches(tmp_path, replace(NAMED, delimiter="|")))
    assert [row[1:] for row in rows] == [row[1:] for row in compute_expected_rows(ROWS)]


@pytest.mark.parametrize(
    ("config", "text", "cause"),
    [
        (CONFIG, b"1,2.5,7,a\n", "without a header, set data.column_names"),
        (NAMED, b"a,1,x,2\n", "line 1: expected 5 comma-separated fields, found 4"),
        (NAMED, b"a,b,c,d,e|1|x|2|7\n", "set data.delimiter"),
    ],
)
def test_error_names_the_cause(config, text, cause):
    with pytest.raises(InvalidInputError, match=cause):
        read_all(MemoryStorage(text), config)


@pytest.mark.parametrize("delimiter", ["", "||", "\\t", " ", '"', "\n", "é", "\0"])
def test_invalid_delimiter_is_rejected(delimiter):
    with pytest.raises(ValueError, match="expected one ASCII character"):
        type(CONFIG)(train=(), delimiter=delimiter)
