import numpy as np
from hypothesis import given
from hypothesis import strategies as st

from scatterfit.core.rows import RowBatch
from scatterfit.models.minibatches import iterate_minibatches


@given(st.lists(st.integers(0, 30), max_size=6), st.integers(1, 12))
def test_minibatches_depend_only_on_the_rows(batch_sizes, size):
    labels = np.arange(sum(batch_sizes), dtype=np.float32)
    batches = [RowBatch(part, part[:, None]) for part in np.split(labels, np.cumsum(batch_sizes))]
    expected = np.split(labels, range(size, len(labels) - size + 1, size)) if len(labels) else []
    actual = [batch.hashes[:, 0].tolist() for batch in iterate_minibatches(batches, size)]
    assert actual == [part.tolist() for part in expected]
