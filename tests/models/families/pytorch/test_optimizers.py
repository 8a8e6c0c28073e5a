import numpy as np
import pytest

torch = pytest.importorskip("torch")

from scatterfit.models.families.pytorch import optimizers  # noqa: E402


def test_dense_steps_match_torch_adam():
    generator = torch.Generator().manual_seed(0)
    actual, expected = ([torch.ones(3, 2), torch.ones(5)] for _ in range(2))
    betas = (optimizers.FIRST_MOMENT_DECAY, optimizers.SECOND_MOMENT_DECAY)
    adam = torch.optim.Adam(expected, lr=0.1, betas=betas)
    optimizer = optimizers.DenseOptimizer(actual, np.zeros(12, np.float32))
    for _ in range(10):
        for parameter in expected:
            parameter.grad = torch.randn(parameter.shape, generator=generator)
        optimizer.apply_gradients([parameter.grad for parameter in expected], 0.1)
        adam.step()
    torch.testing.assert_close(actual, expected)


def test_table_steps_match_dense_row_wise_adagrad():
    random = np.random.default_rng(0)
    table = random.uniform(0.1, 1, (50, 4)).astype(np.float32)
    optimizer = optimizers.TableOptimizer(torch.empty(50, 3))
    touched = set()
    optimizer.load_table(table)
    for _ in range(5):
        indices = random.integers(40, size=(1, 12))
        rows = random.normal(size=(12, 3))
        gradient = torch.sparse_coo_tensor(
            indices, rows, (50, 3), dtype=torch.float32, check_invariants=True
        )
        optimizer.apply_gradient(gradient, 2, 0.1)
        dense_gradient = 2 * gradient.to_dense().numpy()
        table[:, 3] += np.square(dense_gradient).mean(axis=1)
        table[:, :3] -= 0.1 * dense_gradient / np.sqrt(table[:, 3:])
        touched.update(indices[0])
    indices, values = optimizer.read_touched_rows()
    assert indices.tolist() == sorted(touched)
    np.testing.assert_allclose(values, table[indices], rtol=1e-4, atol=1e-6)
