"""Which rows of a candidate's holdout the incumbent's chain has not trained on."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.core.rows import RowBatch
from scatterfit.data.dataset import Dataset
from scatterfit.data.holdout.split import select_always_held_out, select_held_out
from scatterfit.data.order.intervals import select_times
from scatterfit.nightly.chain import (
    Chain,
    compute_split_digest,
    describe_row_filter,
    get_held_out_fraction,
    get_version,
)
from scatterfit.nightly.chain_matching import ChainMatcher, get_unseen_fraction, select_matches
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.spec import RunSpec

MIN_UNSEEN_ROW_COUNT = 500

Mask = NDArray[np.bool_]


class RowMasks(NamedTuple):
    is_unseen: Mask
    """The record shows that no run of the chain has trained on the row."""
    is_trained: Mask
    """The record shows that one has. A row may be in neither mask."""
    is_held_out: Mask
    """By the incumbent's hash, which also covers a copy of a trained file under another path."""


class IncumbentRows:
    """Classifies the rows of `holdout`, which the job table `config` selects."""

    def __init__(self, chain: Chain, spec: RunSpec, config: DataConfig, holdout: Dataset) -> None:
        train = msgspec.json.decode(spec.inputs, type=Inputs).train
        self._chain = chain
        self._hashed_config = train.config
        self._fraction = get_held_out_fraction(spec, train)
        self._config = config
        self._files = holdout.files
        matches = ChainMatcher(chain, config, config.holdout or config.train, holdout.files).matches
        self._matches = select_matches(config, holdout.files, matches)
        versions = [[get_version(f) for f in dataset.files] for dataset in (train, holdout)]
        self._select_held_out = (
            select_held_out if versions[0] == versions[1] else select_always_held_out
        )
        self.needs_times = bool(config.time and self._matches and holdout.files[0].time_kind)
        """Whether `classify_rows` needs `RowBatch.times`."""

    def classify_rows(self, batch: RowBatch, file_index: int) -> RowMasks:
        """`batch` has the incumbent's features, and their `split_hashes` if both jobs split."""
        masks = create_unseen_masks(batch)
        if batch.split_hashes is not None:
            masks = masks._replace(is_held_out=select_held_out(batch, self._fraction))
        if (match := self._matches.get(file_index)) is None:
            return masks
        excluded = self._files[file_index].excluded_intervals
        digest = compute_split_digest(self._hashed_config, self._config, excluded)
        digest = match.get_split_digest(self._hashed_config, digest)
        filters = {None, describe_row_filter(self._config)}
        for part in match.rows:
            readings = [self._chain.readings[index] for index in part.reading_indices]
            may_be_trained = select_times(batch, part.intervals)
            is_trained = may_be_trained.copy()
            if batch.split_hashes is not None:
                may_be_trained &= ~self._select_held_out(
                    batch, get_unseen_fraction(self._chain, [part], digest)
                )
                is_trained &= ~select_held_out(batch, min(r.held_out_fraction for r in readings))
            masks.is_unseen[may_be_trained] = False
            if part.is_certain and any(reading.row_filter in filters for reading in readings):
                masks.is_trained[is_trained] = True
        return masks


def create_unseen_masks(batch: RowBatch) -> RowMasks:
    return RowMasks(*(np.full(batch.row_count, value) for value in (True, False, False)))


def choose_masks(files: Sequence[RowMasks]) -> list[Mask] | None:
    """Return the rows of each file to compare on, or None if too few are not trained."""
    min_count = min(MIN_UNSEEN_ROW_COUNT, sum(len(masks.is_unseen) for masks in files) / 2)
    choices = (
        [masks.is_unseen & masks.is_held_out for masks in files],
        [masks.is_unseen for masks in files],
        [~masks.is_trained for masks in files],
    )
    for choice in choices:
        if sum(map(np.count_nonzero, choice)) >= min_count:
            return choice
    return None
