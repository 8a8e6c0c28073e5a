"""A uniform sample of the rows that a job trains on, in training order.

`RandomState` is the generator whose output NumPy guarantees never to change.
"""

import numpy as np

from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import collect_batches, select_rows
from scatterfit.data.dataset import Dataset
from scatterfit.data.features.columns import get_features
from scatterfit.data.fingerprints import Fingerprints
from scatterfit.data.holdout.split import SplitHasher, select_held_out
from scatterfit.data.inspection.files import Inspection
from scatterfit.data.inspection.order_choice import count_file_rows
from scatterfit.data.inspection.repeats import (
    count_repeats,
    identify_copies,
    identify_copies_among_repeats,
)
from scatterfit.data.order.mixing import order_rows
from scatterfit.data.sampling.sample_scales import RowSample

MIN_KEPT_FRACTION = 1 / 4
"""A filter that keeps less gives a smaller sample, instead of a longer wait."""


def read_training_sample(train: Dataset, inspection: Inspection, row_count: int) -> RowBatch:
    """Return up to about `row_count` rows, without those of `data.holdout_fraction`.

    For a small input, the result depends only on its rows, and not on their format.
    """
    features = get_features(train.config)
    generator = np.random.RandomState(0)
    rows, samples = _extend_samples(train, inspection, row_count)
    if train.config.holdout_fraction and rows.split_hashes is None:
        rows = SplitHasher(features).add_hashes(rows)
    has_row_ids = train.config.row_id is not None
    identifiers = (
        _number_ids(rows) if has_row_ids else identify_copies_among_repeats(rows, features)
    )
    if train.order.is_mixed:
        order = order_rows(rows, count_file_rows(samples, len(train.files)), train.order)
        rows = select_rows(rows, order)
        identifiers = identifiers[order]
    is_selected = generator.random_sample(rows.row_count) * rows.row_count < row_count
    if train.config.holdout_fraction:
        is_selected &= ~select_held_out(rows, train.config.holdout_fraction)
    if not is_selected.all():
        rows = select_rows(rows, np.flatnonzero(is_selected))
        identifiers = identifiers[is_selected]
    if has_row_ids:  # The samples of a large input precede the join.
        return select_rows(rows, np.sort(np.unique(identifiers, return_index=True)[1]))
    if (fingerprints := identify_copies(rows, features)) is not None:
        identifiers = max(fingerprints, identifiers, key=count_repeats)
    return _gather_copies(rows, identifiers, generator)


def _number_ids(rows: RowBatch) -> Fingerprints:
    """A row without a key is distinct from all others."""
    indices = np.arange(rows.row_count, dtype=np.uint64)
    keys = indices if rows.row_keys is None else rows.row_keys[:, 0]
    return np.where(keys, keys, indices)


def _extend_samples(
    train: Dataset, inspection: Inspection, row_count: int
) -> tuple[RowBatch, list[RowSample]]:
    rows = inspection.rows
    if train.is_exact:
        return rows, inspection.samples
    kept_fraction = rows.row_count / (rows.row_count + rows.excluded_row_count)
    decoded_count = row_count / max(kept_fraction, MIN_KEPT_FRACTION)
    order = train.order
    is_sorted = bool(order.ranges) or order.shuffles_blocks
    is_sorted |= order.interleaves_labels and not order.file_labels
    columns = train.columns._replace(has_row_keys=train.config.row_id is not None)
    request = train.request._replace(columns=columns)
    samples = inspection.sampler.read_longer_samples(request, decoded_count, is_sorted)
    return collect_batches([sample.rows for sample in samples], columns), samples


def _gather_copies(
    rows: RowBatch, fingerprints: Fingerprints, generator: np.random.RandomState
) -> RowBatch:
    """Move all rows with equal `fingerprints` to the position of a random one.

    Otherwise a learner would be rewarded on later rows for memorizing earlier ones.
    """
    if not count_repeats(fingerprints):
        return rows
    order = generator.permutation(rows.row_count)
    _, firsts, groups = np.unique(fingerprints[order], return_index=True, return_inverse=True)
    positions = np.empty_like(order)
    positions[order] = order[firsts][groups]
    return select_rows(rows, np.argsort(positions, kind="stable"))
