"""Derives bounds of `data.time` from the statistics of a stored column."""

import re
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from scatterfit.config.data import DataConfig
from scatterfit.config.sql.program import list_steps
from scatterfit.config.times import MAX_ZONE_DIFFERENCE
from scatterfit.core.input_files import TimeInterval, TimeKind
from scatterfit.data.arrow.columns import STRING_TYPES
from scatterfit.data.arrow.row_times import convert_times, is_instant_type
from scatterfit.data.sources.snapshots import ColumnBounds

_MONOTONIC_SQL = re.compile(
    r"c0|CAST\(c0 AS (DATE|TIMESTAMP)\)"
    r"|(to_timestamp|epoch_ms|make_timestamp(_ms|_ns)?)\((c0|\(c0 (\*|//?) [1-9][0-9e.]*\))\)"
)
_YEAR_PREFIX = re.compile(rb"[0-9]{4}[-/]?")
_DATE_LENGTH = len("2026-03-01")


class TimeBounds(NamedTuple):
    """Inclusive bounds of the times of a file or a row group."""

    interval: TimeInterval
    kind: TimeKind
    may_lack_times: bool = False


def get_bounded_name(config: DataConfig) -> str | None:
    """Return the stored column with which `data.time` never decreases, if there is one."""
    if config.time not in config.derived:
        return config.time
    step, *others = list_steps(config, [config.time], has_filter=False)
    if others or not _MONOTONIC_SQL.fullmatch(step.expression.sql):
        return None
    return step.input_names[0]


def convert_bounds(
    bounds: Sequence[ColumnBounds | None], config: DataConfig
) -> list[TimeBounds | None]:
    """Return the time bounds for each of `bounds`, which are those of `get_bounded_name`."""
    groups: dict[pa.DataType, dict[int, ColumnBounds]] = defaultdict(dict)
    for index, item in enumerate(bounds):
        if item is not None and (item.value_type not in STRING_TYPES or _has_one_notation(item)):
            groups[item.value_type][index] = item
    results: list[TimeBounds | None] = [None] * len(bounds)
    for value_type, items in groups.items():
        values = [value for item in items.values() for value in (item.lower, item.upper)]
        if (array := _compute_values(values, value_type, config)) is None:
            continue
        is_text = array.type in STRING_TYPES
        kind: TimeKind = "instant" if is_text or is_instant_type(array.type) else "number"
        pairs = convert_times(array, kind)[0].reshape(-1, 2).tolist()
        for (index, item), (lower, upper) in zip(items.items(), pairs, strict=True):
            has_clock = is_text and max(len(item.lower), len(item.upper)) > _DATE_LENGTH
            margin = has_clock * MAX_ZONE_DIFFERENCE  # Strings are ordered by their local time.
            if not np.isnan(lower + upper):
                results[index] = TimeBounds((lower - margin, upper + margin), kind, item.has_nulls)
    return results


def _has_one_notation(bounds: ColumnBounds) -> bool:
    """Strings have the order of their dates only if they share the year and its separator."""
    texts = (text.encode() if isinstance(text, str) else text for text in bounds[:2])
    lower, upper = map(_YEAR_PREFIX.match, texts)
    return bool(lower and upper and lower[0] == upper[0])


def _compute_values(
    values: list[object], value_type: pa.DataType, config: DataConfig
) -> pa.Array | None:
    """Return `data.time` for the stored `values`, unless their type has no usable order."""
    if value_type in STRING_TYPES:
        return None if config.time in config.derived else pa.array(values, pa.binary())
    is_number = pa.types.is_signed_integer(value_type) or value_type in (pa.float32(), pa.float64())
    if not (is_number or is_instant_type(value_type)):
        return None
    array = pa.array(values, value_type)
    if config.time not in config.derived:
        return array
    import duckdb

    from scatterfit.data.expressions.queries import TypedArray, run_query

    (step,) = list_steps(config, [config.time], has_filter=False)
    try:
        return run_query(step.expression.sql, [TypedArray(array)], len(array)).array
    except duckdb.Error:  # The rows decide, since the filter may drop those with such a value.
        return None
