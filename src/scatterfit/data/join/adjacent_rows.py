"""Estimates the traffic beside an interval. See journal/bugs/quiet-day-is-refused-as-lost.md."""

from collections.abc import Sequence
from contextlib import suppress

import numpy as np

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import InputFile, TailSource, TimeInterval
from scatterfit.data.features.columns import get_columns
from scatterfit.data.formats.interface import RowRequest
from scatterfit.data.sampling.sampler import Sampler
from scatterfit.data.times.selection import select_interval
from scatterfit.errors import InvalidInputError


def estimate_adjacent_rate(
    files: Sequence[InputFile], config: DataConfig, interval: TimeInterval, source: TailSource
) -> float:
    """Return the lower number of rows per microsecond in the equally long intervals before and
    after `interval`, or 0 if `files` have rows in neither.

    Only the distinct ids of a sample count, because too high a rate would excuse lost events.
    `config` is that of the join's rows, whose ranges are ignored.
    """
    start, end = interval
    length = end - start
    counts = []
    for bounds in ((start - length, start), (end, end + length)):
        with suppress(InvalidInputError):  # The files have no such row, or are not readable.
            sampler = Sampler(select_interval(files, config, bounds, source), source)
            columns = get_columns(config)._replace(has_row_keys=True, has_positions=True)
            samples = sampler.read_samples(RowRequest(config, columns))
            keys = [s.rows.row_keys[:, 0] for s in samples if s.rows.row_keys is not None]
            counts.append(len(np.unique(np.concatenate(keys))) if keys else 0)
    return min(filter(None, counts), default=0) / length
