import numpy as np
import pytest

from scatterfit.exchange.narrow_rows import encode_narrow_rows
from scatterfit.exchange.stored_matrix import StoredMatrix
from scatterfit.models.families.fm.initialization import initialize_values
from scatterfit.models.families.fm.shape import FM_SHAPE

INDICES = np.arange(5000, dtype=np.uint32)


def round_rows(rows):
    values = StoredMatrix(rows.shape, True, None)
    values.write_rows(INDICES, 0, rows)
    decoded = np.empty_like(rows)
    encode_narrow_rows(values, INDICES).scatter_rows(decoded, INDICES)
    return decoded


@pytest.mark.parametrize("scale", [1e-3, 0.1, 50])
def test_decoded_rows_are_close_bfloat16_values(scale):
    random = np.random.default_rng(0)
    parameters = scale * random.standard_normal((len(INDICES), 8), np.float32)
    accumulators = np.float32(10 ** random.uniform(-1, 8, (len(INDICES), 2)))
    decoded = round_rows(np.hstack([parameters, accumulators]))
    max_errors = np.abs(parameters).max(axis=1, keepdims=True).clip(2**-7) / 80
    assert (np.abs(decoded[:, :8] - parameters) <= max_errors).all()
    assert decoded[:, 8:] == pytest.approx(accumulators, rel=0.21)
    assert not (decoded.view(np.uint32) & 0xFFFF).any()


def test_initial_rows_are_unchanged():
    rows = np.zeros((len(INDICES), 10), np.float32)
    initialize_values(rows, INDICES, FM_SHAPE, 3, is_bfloat16=True, has_narrow_rows=True)
    assert round_rows(rows).tobytes() == rows.tobytes()


def test_rows_have_the_levels_of_the_formula_also_at_ties_and_beyond_the_range():
    random = np.random.default_rng(0)
    scales = 2.0 ** random.integers(-20, 14, (len(INDICES), 1))
    parameters = np.float32(scales * random.integers(-255, 256, (len(INDICES), 8)) / 128)
    exponents = np.floor(np.log2(np.abs(parameters).max(axis=1, keepdims=True)))
    steps = 2.0 ** np.clip(exponents - 6, -13, 2)
    expected = np.rint(parameters / steps).clip(-127, 127) * steps
    decoded = round_rows(np.hstack([parameters, np.ones((len(INDICES), 2), np.float32)]))
    assert (decoded[:, :8] == expected).all()


@pytest.mark.parametrize("is_bfloat16", [False, True])
@pytest.mark.parametrize("column_count", [0, 3, 8, 10, 16, 21])
def test_stored_columns_are_rounded_and_their_neighbors_unchanged(column_count, is_bfloat16):
    indices = np.array([0, 2, 6], np.uint32)
    rows = np.random.default_rng(0).standard_normal((3, column_count), np.float32)
    matrix = StoredMatrix((7, column_count + 3), is_bfloat16, None)
    matrix.write_rows(indices, 2, rows)
    if is_bfloat16:
        rows = ((rows.view(np.uint32) + 0x8000) & 0xFFFF0000).view(np.float32)
    expected = np.zeros(matrix.bits.shape, np.float32)
    expected[indices, 2:-1] = rows
    assert (matrix.read_block(slice(None)) == expected).all()
    assert (matrix.read_rows(indices, 2, column_count) == rows).all()
