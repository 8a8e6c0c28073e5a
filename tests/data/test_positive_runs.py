from itertools import groupby

import numpy as np
import pytest

from scatterfit.data.positive_runs import PositiveRunCounter


@pytest.mark.parametrize("seed", range(20))
def test_count_is_exact_for_any_division_into_batches(seed):
    generator = np.random.default_rng(seed)
    lengths = generator.choice([1, 2, 600, 1024, 1025, 3000], 12)
    labels = np.repeat(generator.integers(0, 2, 12), lengths).astype(np.float32)
    run_lengths = [len(list(run)) for label, run in groupby(labels) if label]
    counter = PositiveRunCounter()
    for batch in np.split(labels, np.sort(generator.integers(0, len(labels), seed)).repeat(2)):
        counter.add_labels(batch)
    assert counter.get_count() == sum(length for length in run_lengths if length > 1024)
