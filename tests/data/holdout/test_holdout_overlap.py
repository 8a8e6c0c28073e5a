"""The samples by which a separate holdout is compared with the training rows."""

from contextlib import nullcontext

import msgspec
import numpy as np
import pytest

from scatterfit.config.data import DataConfig
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import concatenate_batches, select_rows
from scatterfit.data.features.columns import get_features
from scatterfit.data.holdout.overlap import ROW_GROUP, OverlapSample, check_overlap
from scatterfit.errors import InvalidInputError

FEATURES = get_features(DataConfig(train=(), categorical=("user",)))
MAX_COUNT = 1000


def generate_batch(row_count, seed):
    random = np.random.default_rng(seed)
    labels = np.float32(random.random(row_count) < 0.3)
    return RowBatch(labels, random.integers(0, 2**32, (row_count, 1), np.uint32))


def sample_rows(batch, batch_count=1):
    sample = OverlapSample(1.0, MAX_COUNT)
    for rows in np.array_split(np.arange(batch.row_count), batch_count):
        sample.add_rows(select_rows(batch, rows), FEATURES)
    return sample


@pytest.mark.parametrize("row_count", [10, 3000, 200_000])
def test_sample_is_bounded_and_independent_of_the_batches(row_count):
    batch = generate_batch(row_count, 0)
    (encoded,) = {sample_rows(batch, count).encode_sample() for count in (1, 7, 100)}
    assert len(msgspec.msgpack.encode(encoded)) < 1.6 * MAX_COUNT * ROW_GROUP.itemsize


def test_samples_of_different_fractions_are_compared_at_the_lower_one():
    train = generate_batch(20_000, 0)
    check_overlap(sample_rows(train), sample_rows(generate_batch(4000, 1)), 0.2)
    with pytest.raises(InvalidInputError, match=r"(\d+) of \1 distinct rows"):
        check_overlap(sample_rows(train), sample_rows(select_rows(train, slice(4000))), 0.2)


@pytest.mark.parametrize(("copied_count", "is_refused"), [(0, False), (400, False), (6000, True)])
def test_one_of_16_training_rows_shows_the_same_share_of_copies(copied_count, is_refused):
    train = generate_batch(200_000, 0)
    copies = select_rows(train, slice(copied_count))
    holdout = concatenate_batches([copies, generate_batch(40_000 - copied_count, 1)])
    sample = OverlapSample(1, 10**6)
    for rows in (slice(70_000), slice(70_000, None)):
        sample.add_rows(select_rows(train, rows), FEATURES, stride=16)
    assert sample.rows.merge_groups()["row_count"].sum() == pytest.approx(12_500, rel=0.05)
    holdout_sample = OverlapSample(1, 10**6)
    holdout_sample.add_rows(holdout, FEATURES)
    with pytest.raises(InvalidInputError, match="repeats rows") if is_refused else nullcontext():
        check_overlap(sample, holdout_sample, 0.2, stride=16)
