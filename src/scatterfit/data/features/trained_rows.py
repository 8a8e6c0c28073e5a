"""Recognizes training rows in the input of `evaluate`. An export has no paths to compare.

It keeps the fingerprints of a few positive rows. New rows can have the same features, but are then
mostly negative, whereas the training rows themselves are all positive.
"""

from collections.abc import Iterable, Iterator

import numpy as np

from scatterfit.config.features import FeatureSpec
from scatterfit.core.notes import log_note
from scatterfit.core.rows import RowBatch
from scatterfit.data.fingerprints import Fingerprints, compute_fingerprints

MAX_FINGERPRINT_COUNT = 256
MIN_MATCH_COUNT = 10
MIN_POSITIVE_SHARE = 0.9
"""Of the matching rows. Training rows outside the sample may have the same features."""


def sample_positive_rows(sample: RowBatch, features: FeatureSpec) -> bytes:
    """Return `FeatureSpec.positive_fingerprints`, of rows whose features occur once in `sample`."""
    is_positive = sample.labels > 0
    if 2 * np.count_nonzero(is_positive) > sample.row_count:  # New rows would be positive too.
        return b""
    values, groups, counts = np.unique(
        _hash_rows(sample, features), return_inverse=True, return_counts=True
    )
    positive_counts = np.bincount(groups[is_positive], minlength=len(values))
    # If the features decide the label, new rows with those of a positive row are positive too.
    if 2 * (positive_counts @ (positive_counts - 1)) > positive_counts @ (counts - 1):
        return b""
    chosen = values[(counts == 1) & (positive_counts == 1)][:MAX_FINGERPRINT_COUNT]
    return bytes(chosen.astype("<u8").tobytes())


def note_trained_rows(batches: Iterable[RowBatch], features: FeatureSpec) -> Iterator[RowBatch]:
    """Yield labelled `batches`, and then log a note if they include training rows."""
    known = np.frombuffer(features.positive_fingerprints, "<u8")
    match_count = 0
    positive_count = 0
    negative_excess = 0
    found: set[int] = set()
    for batch in batches:
        if len(known) and batch.row_count:
            hashes = _hash_rows(batch, features)
            is_match = known.take(known.searchsorted(hashes), mode="clip") == hashes
            match_count += int(np.count_nonzero(is_match))
            positive_count += int(np.count_nonzero(batch.labels[is_match] > 0))
            negative_excess += batch.row_count - 2 * int(np.count_nonzero(batch.labels > 0))
            found.update(hashes[is_match].tolist())
        yield batch
    if negative_excess < 0:  # In an input of mostly positive rows, chance matches are positive too.
        return
    if len(found) >= MIN_MATCH_COUNT and positive_count >= MIN_POSITIVE_SHARE * match_count:
        log_note(
            f"the input has about {len(found) / len(known):.0%} of the rows of the model's "
            "data.train, so the metrics overstate the model"
        )


def _hash_rows(rows: RowBatch, features: FeatureSpec) -> Fingerprints:
    """Crosses are omitted, because tuning adds them after the sample is taken."""
    hash_keys = {field.hash_key for field in features.fields if field.kind != "cross"}
    return compute_fingerprints(rows, features, hash_keys & features.logged_hash_keys)
