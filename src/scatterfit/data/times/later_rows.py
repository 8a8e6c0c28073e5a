"""Finds how long the logs continue after a job's ranges.

See journal/bugs/default-cutoff-ignores-later-rows.md.
"""

import math
from collections.abc import Sequence

import numpy as np

from scatterfit.config.data import DataConfig
from scatterfit.config.times import MAX_INSTANT, MICROSECONDS_PER_DAY, parse_time_range
from scatterfit.core.input_files import InputFile, TailSource
from scatterfit.core.rows import RowOptions
from scatterfit.data.times.percentile import TimeSample
from scatterfit.data.times.selection import select_interval
from scatterfit.errors import InvalidInputError

HOURS_PER_DAY = 24
MIN_TRAFFIC_SHARE = 0.25
MIN_SAMPLED_ROW_COUNT = 20
"""24 hours with fewer rows, or with less than that share of a usual day, may have only wrong
clocks."""


def find_later_cutoff(
    files: Sequence[InputFile],
    selected: TimeSample,
    config: DataConfig,
    options: RowOptions,
    source: TailSource,
) -> float:
    """Return the last whole hour after the ranges, up to the one that closes all their rows, until
    which the listed `files` have their usual traffic. Without one, return minus infinity.

    Unlike a percentile, this ignores wrong clocks that are spread over the following days.
    """
    ranges = map(parse_time_range, (config.train_range, config.holdout_range))
    end = max(bounds[1] for bounds in ranges if bounds)
    hour_size = MICROSECONDS_PER_DAY // HOURS_PER_DAY
    hour_count = math.ceil(1e6 * (config.label_delay_seconds or 0) / hour_size)
    # Whole days divide no file whose path states its times.
    day_count = 1 + math.ceil(hour_count / HOURS_PER_DAY)
    interval = (end - MICROSECONDS_PER_DAY, end + day_count * MICROSECONDS_PER_DAY)
    if interval[1] >= MAX_INSTANT:
        return -math.inf
    try:
        later = TimeSample(
            select_interval(files, config, interval, source), config, options, source
        )
    except InvalidInputError:  # The files have no such row, or are not readable.
        return -math.inf
    order = later.times.argsort()
    totals = np.append(0, np.cumsum(later.scales[order]))
    starts = end + hour_size * np.append(-HOURS_PER_DAY, np.arange(hour_count + 1))
    first, last = later.times[order].searchsorted([starts, starts + MICROSECONDS_PER_DAY])
    counts = totals[last] - totals[first]
    usual_count = max(counts[0], _estimate_daily_count(selected))
    is_usual = (counts >= MIN_TRAFFIC_SHARE * usual_count) & (last - first >= MIN_SAMPLED_ROW_COUNT)
    reached = starts[1:][np.logical_and.accumulate(is_usual[1:])]
    return float(reached[-1]) if len(reached) else -math.inf


def _estimate_daily_count(sample: TimeSample) -> float:
    """Unlike the extremes, quartiles ignore wrong clocks."""
    first, last = np.quantile(
        sample.times, [0.25, 0.75], weights=sample.scales, method="inverted_cdf"
    )
    return float(sample.scales.sum() / max(1, 2 * (last - first) / MICROSECONDS_PER_DAY))
