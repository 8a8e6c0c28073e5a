"""A key matches by its value, and the records keep what they were given."""

import uuid
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.data.arrow.columns import ColumnTypeError
from scatterfit.data.arrow.row_keys import hash_keys
from scatterfit.preparation.join.record_kernels import (
    Records,
    allocate_records,
    decode_frames,
    encode_frames,
)

INTEGERS = st.integers(-(2**63), 2**63 - 1)


def hash_value(value, kind=None):
    return tuple(hash_keys(pa.array([value], kind))[0].tolist())


@settings(derandomize=True, deadline=None)
@given(st.integers(-(2**63), 2**64 - 1) | st.integers(-100, 100))
def test_an_integer_has_one_hash_in_every_type(value):
    hashes = {
        hash_value(value, pa.int64() if value < 0 else pa.uint64()),
        hash_value(Decimal(value), pa.decimal128(38, 9)),
        hash_value(str(value), pa.dictionary(pa.int8(), pa.string())),
        *map(hash_value, [f" {value}", f"{value}.0", b"%d" % value]),
    }
    hashes |= {hash_value(float(value)), hash_value(value, pa.int8())} if abs(value) < 99 else set()
    assert len(hashes) == 1
    assert hashes != {(0, 0)}


@settings(derandomize=True, deadline=None)
@given(st.uuids(version=4))
def test_a_uuid_has_one_hash_in_every_notation(key):
    hashes = set(map(hash_value, [str(key), str(key).upper(), key.hex, key.bytes]))
    assert hashes == {hash_value(key.bytes, pa.uuid())} == {hash_value(key.bytes, pa.binary(16))}


def test_similar_keys_differ_in_every_part_of_the_hash():
    texts = {"007", "07", "7", "-7", "7.00", "7.5", "-", str(2**64), str(2**64 + 7), "0", "a\0b"}
    texts |= {"1e3", "1000", "12.5e3", "1.5e-3", "1.2.3"}
    for base in (str(uuid.UUID(int=0)), "2" * 32, "x" * 7, "x" * 16, "x" * 17, "x" * 40):
        for index in range(len(base)):
            texts |= {base[:index] + symbol + base[index + 1 :] for symbol in "19afgG/:@`-\x10p"}
    keys = hash_keys(pa.array(sorted(texts)))
    assert all(len(set(part)) == len(texts) for part in keys.view(np.uint32).T.tolist())


def test_consecutive_keys_collide_in_32_bits_as_often_as_random_ones():
    integers = pa.array(np.arange(2**20))
    for array in (
        integers,
        pa.compute.binary_join_element_wise("id", integers.cast("string"), "-"),
    ):
        for part in hash_keys(array).view(np.uint32).T:
            assert 85 < np.count_nonzero(np.diff(np.sort(part)) == 0) < 171  # 128 are expected.


@pytest.mark.parametrize("kind", [pa.null(), pa.string(), pa.int32(), pa.float64(), pa.uuid()])
def test_a_missing_key_is_zero(kind):
    assert hash_value(None, kind) == hash_value("") == hash_value("NULL") == (0, 0)


@pytest.mark.parametrize("value", [1.5, 2.0**53, True, [1]])
def test_other_values_are_refused(value):
    with pytest.raises(ColumnTypeError, match="has type"):
        hash_value(value)


@pytest.mark.parametrize(
    "text", ["1.0130562344596651e+17", "-9.1E15", "1e+17", "1.25e1", "1.0e999"]
)
def test_text_of_a_float_that_is_no_exact_integer_is_refused(text):
    with pytest.raises(ColumnTypeError, match="no exact integer"):
        hash_keys(pa.array(["1", text, None]).dictionary_encode())


@pytest.mark.parametrize("text", ["1.0000001E7", "-1.5e+03", "1e+15", "9.007199254740991E15"])
def test_an_exact_float_with_an_exponent_is_its_integer(text):
    assert hash_value(text) == hash_value(text.encode()) == hash_value(int(float(text)))


@pytest.mark.parametrize("text", ["i12345", "12345", "é1", ""])
@pytest.mark.parametrize("size", [8, 12])
def test_padding_is_ignored_in_text_and_in_bytes(text, size):
    values = [text.encode().ljust(size, padding) for padding in (b" ", b"\0")[: 1 + bool(text)]]
    assert {*map(hash_value, values), *(hash_value(v.decode()) for v in values)} == {
        hash_value(text)
    }


@pytest.mark.parametrize("kind", ["<i4", ">i4", "<i8", ">i8"])
def test_binary_integers_have_distinct_keys(kind):
    texts = [b"7.0", b"AB# ", b"AB#", b"N/A", b"AB ", b"AB  ", b" AB "]
    others = [
        int.from_bytes(t.ljust(4, b"\0"), order) for t in texts for order in ("little", "big")
    ]
    values = np.unique([*range(1, 2**17), *others]).astype(kind)
    array = pa.array([value.tobytes() for value in values.view(f"V{values.itemsize}")])
    keys = hash_keys(array.cast(pa.binary(values.itemsize)))
    assert keys.all()
    assert len(np.unique(keys[:, 0])) == len(values)


@pytest.mark.parametrize("text", ["a", "a1", "12", "x_7"])
def test_short_text_that_is_padded_with_nuls_matches_its_text(text):
    assert hash_value(text.encode().ljust(4, b"\0"), pa.binary(4)) == hash_value(text)


def test_trailing_nuls_distinguish_values_that_are_no_padded_text():
    values = [b"\1", b"\1\0", b"\1\0\0", b"a\0b", b"a\0b\0", b"\0", b"\0\0", b"NA\0", b"a"]
    keys = hash_keys(pa.array(values))
    assert keys.all()
    assert len(np.unique(keys[:, 0])) == len(values)


@pytest.mark.xfail(strict=True, reason="One value does not tell whether its column has text.")
@pytest.mark.parametrize("values", [(b"ABCDEFG\0", b"ABCDEFG "), (b"12\0\0", b"12.0")])
def test_binary_integers_that_spell_the_same_text_have_distinct_keys(values):
    assert hash_value(values[0]) != hash_value(values[1])


@pytest.mark.xfail(strict=True, reason="Up to 4 bytes keep their spaces.")
def test_short_text_that_is_padded_with_spaces_matches_its_bytes():
    assert hash_value(b"a1  ") == hash_value("a1  ")


def test_text_that_resembles_a_float_among_other_text_is_text():
    texts = ["3.012345678901e234", "3.012345678901e235", "3.0a", "3.0b", "3.0c", None, "1.5e+03"]
    keys = hash_keys(pa.array([*texts, "3.0d"]))
    assert len(np.unique(keys[:, 0])) == len(keys)
    assert tuple(keys[6].tolist()) == hash_value(1500)


def test_text_that_resembles_a_float_has_its_key_in_a_batch_of_one_row():
    texts = ["3.012345678901e234", "3.0a", "3.0b"]
    assert hash_value(texts[0]) == tuple(hash_keys(pa.array(texts))[0].tolist())
    with pytest.raises(ColumnTypeError, match="no exact integer"):
        hash_value("1.0130562344596651e+17")


def test_the_last_bytes_of_a_uuid_are_no_padding():
    for ending in (b" ", b"\0", bytes(7)):
        key = uuid.UUID(bytes=b"abcdefgh\x80ijklmno"[: -len(ending)] + ending)
        assert hash_value(key.bytes) == hash_value(str(key))
    assert hash_value(b"i12345".ljust(16, b"\0"), pa.binary(16)) == hash_value("i12345")


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(INTEGERS | st.just(1), st.sampled_from([0, 65535]), INTEGERS, INTEGERS)))
def test_records_are_decoded_as_they_were_encoded(values):
    records = np.array(values, np.int64).reshape(-1, 4)
    owners = (np.arange(len(records)) % 3).astype(np.uint32)
    data, offsets = encode_frames(Records(*records.T.copy()), owners, np.zeros(3, np.int64))
    data.flags.writeable = False
    decoded = allocate_records(len(records))
    end = offsets[-1]
    assert decode_frames(data, 0, end, len(records), decoded, True) == (end, len(records))
    assert np.array_equal(np.transpose(decoded), records[owners.argsort(kind="stable")])
