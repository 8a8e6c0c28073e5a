"""What a sample of the rows says against the job that the names of the columns suggest."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from scatterfit.config.data import DataConfig
from scatterfit.config.features import FeatureSpec
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import compute_field_hashes
from scatterfit.data.features.columns import get_features
from scatterfit.data.fingerprints import compute_fingerprints
from scatterfit.data.inspection.files import inspect_files
from scatterfit.errors import InvalidInputError

SAMPLE_EFFORT = 0.75
"""Below 1, no large compressed file is decoded to its end, which would take minutes."""
MAX_CHANCE_PROBABILITY = 1e-9
"""That a field has values only in positive rows although it is independent of the label."""


class SampleFindings(NamedTuple):
    is_exact: bool
    """Whether the sample has all rows."""
    has_shared_ids: bool
    """Whether two rows with one `data.row_id` differ, so that they are no copies."""
    outcome_names: list[str]
    """The features that vary only among the positive rows, such as a conversion or a dwell time."""


def inspect_proposal(
    files: Sequence[InputFile], config: DataConfig, source: FileSource
) -> SampleFindings | None:
    """Return None for rows that `config` cannot read. Training then reports the cause."""
    try:
        dataset, rows = inspect_files(files, config, source, effort=SAMPLE_EFFORT)
    except InvalidInputError:
        return None
    features = get_features(dataset.config)
    outcome_names = [] if config.first_label in config.events else _list_outcomes(rows, features)
    return SampleFindings(dataset.is_exact, _has_shared_ids(rows, features), outcome_names)


def _has_shared_ids(rows: RowBatch, features: FeatureSpec) -> bool:
    if rows.row_keys is None:
        return False
    keys = rows.row_keys[:, 0]
    contents = compute_fingerprints(rows, features) + (rows.labels > 0)
    order = np.argsort(keys)[np.count_nonzero(keys == 0) :]  # A missing id has the key 0.
    return bool(np.any((np.diff(keys[order]) == 0) & (np.diff(contents[order]) != 0)))


def _list_outcomes(rows: RowBatch, features: FeatureSpec) -> list[str]:
    is_negative = rows.labels == 0
    if not is_negative.any():
        return []
    hashes = compute_field_hashes(rows)
    is_different = hashes != hashes[is_negative.argmax()]
    probabilities = (1 - is_negative.mean()) ** is_different.sum(axis=0)
    is_outcome = ~is_different[is_negative].any(axis=0) & (probabilities < MAX_CHANCE_PROBABILITY)
    return [features.fields[index].name for index in np.flatnonzero(is_outcome)]
