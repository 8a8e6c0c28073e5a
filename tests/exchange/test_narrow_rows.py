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
