import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.errors import ModelError
from scatterfit.exchange.columns import ColumnGroup, EncodingSettings, Kind
from scatterfit.exchange.sparse_rows import PayloadReader, RowCodec
from tests.models.helpers import misalign

ENCODINGS = (
    ColumnGroup(Kind.SIGNED),
    ColumnGroup(Kind.VECTOR, 7),
    ColumnGroup(Kind.NON_NEGATIVE, 2),
)
QUANTIZED = EncodingSettings()
SHORT_MANTISSAS = EncodingSettings(has_short_mantissas=True)
FLOAT32 = EncodingSettings(is_quantized=False)
GROUPS = st.builds(ColumnGroup, st.sampled_from(Kind), st.integers(1, 19))


def decode_block(codec, block, row_count):
    table = np.zeros((row_count, codec.column_count), np.float32)
    reader = PayloadReader(block)
    codec.add_block(table, reader)
    reader.check_consumed()
    return table


def encode_matrix(codec, matrix, seed=1):
    return codec.encode_block(np.arange(len(matrix), dtype=np.uint32), matrix, seed, "the matrix")


@settings(deadline=None, derandomize=True)
@given(
    encodings=st.lists(GROUPS, min_size=1, max_size=4).map(tuple),
    gaps=st.lists(st.sampled_from([0, 1, 254, 255, 256, 510]), max_size=5),
    repeat_count=st.sampled_from([1, 70]),
    bit_count=st.sampled_from([2, 4, 8]),
    magnitude=st.sampled_from([0, 1e-12, 1, 1e30]),
    seed=st.integers(0, 3),
)
def test_error_is_within_one_level(encodings, gaps, repeat_count, bit_count, magnitude, seed):
    indices = (np.cumsum(np.array(gaps * repeat_count) + 1) - 1).astype(np.uint32)
    random = np.random.default_rng(seed)
    parts = []
    tolerances = []
    for kind, width, _ in encodings:
        part = magnitude * random.normal(size=(len(indices), width))
        part *= 10 ** random.uniform(-3, 0, (len(indices), 1))
        parts.append(abs(part) if kind is Kind.NON_NEGATIVE else part)
        step = abs(part).max(axis=1, keepdims=True) * 2.3 / (2**bit_count - 1)
        tolerance = step + 0 * part if kind is Kind.VECTOR else abs(part) / 8
        tolerances.append(tolerance + abs(part).max(initial=0) / 2**18)
    rows = np.hstack(parts).astype(np.float32)
    for encoding in (EncodingSettings(vector_bit_count=bit_count), FLOAT32):
        codec = RowCodec(encodings, encoding)
        block = misalign(codec.encode_block(indices, rows, seed, "the rows"))
        table = decode_block(codec, block, int(indices.max(initial=0)) + 1)
        assert (abs(table[indices] - rows) <= np.hstack(tolerances) * encoding.is_quantized).all()
        assert not np.delete(table, indices, axis=0).any()


def test_short_mantissas_are_within_one_level_and_take_fewer_bytes():
    matrix = np.random.default_rng(0).lognormal(size=(5000, 10)).astype(np.float32)
    matrix[::2, 0] *= -1
    short = RowCodec(ENCODINGS, SHORT_MANTISSAS)
    block = encode_matrix(short, matrix)
    ratios = decode_block(short, block, len(matrix)) / matrix
    assert (abs(np.log(ratios[:, 0])) < np.log(1.26)).all()
    assert (abs(np.log(ratios[:, 8:])) < np.log(2.01)).all()
    assert len(block) < 0.9 * len(encode_matrix(RowCodec(ENCODINGS, QUANTIZED), matrix))


@pytest.mark.parametrize(("encoding", "row_count"), [(QUANTIZED, 40_000), (SHORT_MANTISSAS, 10**6)])
def test_stochastic_rounding_is_unbiased(encoding, row_count):
    codec = RowCodec(ENCODINGS, encoding)
    row = np.array([-0.3, 0.11, -0.7, 0.02, 0, 0.5, -0.33, 0.61, 0.013, 3e-9], np.float32)
    matrix = np.tile(row, (1 + row_count, 1))
    matrix[0] = 1
    table = decode_block(codec, encode_matrix(codec, matrix), len(matrix))
    errors = table[1:].mean(axis=0, dtype=np.float64) - row
    assert (abs(errors) < 1e-3 * np.array([0.3, *[0.7] * 7, 0.013, 3e-9])).all()


@pytest.mark.parametrize("encoding", [QUANTIZED, FLOAT32])
@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
@pytest.mark.parametrize("column", [0, 5, 9])
def test_non_finite_value_is_rejected(encoding, value, column):
    matrix = np.ones((300, 10), np.float32)
    matrix[200, column] = value
    with pytest.raises(ModelError, match="the matrix has non-finite"):
        encode_matrix(RowCodec(ENCODINGS, encoding), matrix)


@pytest.mark.parametrize("encoding", [QUANTIZED, FLOAT32])
def test_block_of_another_shape_is_rejected(encoding):
    codec = RowCodec(ENCODINGS, encoding)
    block = codec.encode_block(np.array([4], np.uint32), np.ones((1, 10), np.float32), 0, "")
    with pytest.raises(ModelError, match="row index 4"):
        decode_block(codec, block, 4)
    with pytest.raises(ModelError, match="truncated"):
        decode_block(codec, block[:-1], 5)
    with pytest.raises(ModelError, match="bytes, expected"):
        decode_block(codec, block + b"\0", 5)
    with pytest.raises(ModelError, match="do not encode 2 row indices"):
        decode_block(codec, b"\2" + block[1:], 5)
