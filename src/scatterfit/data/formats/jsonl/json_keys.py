"""Checks that a file of JSON records has the job's columns, since one row may lack any key."""

import json
import re
from collections import Counter
from collections.abc import Iterator
from itertools import islice

from scatterfit.config.data import DataConfig
from scatterfit.config.sql.program import list_input_names, list_steps
from scatterfit.data.json_paths import add_paths, list_paths
from scatterfit.data.schema import (
    find_partition_values,
    format_names,
    is_optional,
    list_job_steps,
    list_source_names,
    list_time_sources,
)
from scatterfit.errors import InvalidInputError

FIRST_ROW_COUNT = 256
MAX_RARE_SHARE = 0.1

_DECODER = json.JSONDecoder(parse_int=str)
_NEXT_RECORD = re.compile(r"\n|\}(?=(?:\s|\\n)*\{)")


def find_absent_keys(
    head: bytes, name: str, config: DataConfig, has_label: bool
) -> tuple[str, ...]:
    """Return `Schema.absent_keys` of the file that starts with `head`.

    Raises `InvalidInputError` if no row of `head` has a required column. A parent that is null or
    empty in every row says nothing about its members.
    """
    names = [key for key in list_source_names(config, has_label) if not is_optional(key, config)]
    if has_label and config.filter is not None:
        names += list_input_names(list_job_steps(config, has_label))
    expected_names = set(names).difference(find_partition_values(name, names))
    has_content: dict[str, bool] = {}
    for row in iterate_records(head.decode(errors="replace")):
        add_paths(row, has_content)
        if expected_names <= has_content.keys():
            return ()
    empty_parents = tuple(f"{path}." for path, is_filled in has_content.items() if not is_filled)
    absent_names = sorted(
        key for key in expected_names - has_content.keys() if not key.startswith(empty_parents)
    )
    missing_names = [key for key in absent_names if not is_optional(key, config)]
    if missing_names and has_content:
        raise InvalidInputError(
            f"{name}: no row in the first {len(head)} bytes has the key "
            f"{format_names(missing_names)}. The keys are {format_names(list(has_content))}. If "
            "the key is rare, or only some files have it, list it in data.optional_columns"
        )
    return tuple(absent_names)


def find_usual_keys(head: bytes, name: str, config: DataConfig) -> tuple[str, ...]:
    """Return `Schema.usual_keys` of the file that starts with `head`."""
    names = list_input_names(list_steps(config, (), has_filter=True))
    names += list_weight_keys(config) + list_time_sources(config)
    keys = set(names)
    keys.difference_update(find_partition_values(name, names))
    if not keys:
        return ()
    rows = list(islice(iterate_records(head.decode(errors="replace")), FIRST_ROW_COUNT))
    prefixes = {key.rsplit(".", count)[0] for key in keys for count in range(key.count(".") + 1)}
    counts: Counter[str] = Counter()
    for row in rows:
        counts.update(keys.intersection(list_paths({k: row[k] for k in prefixes & row.keys()})))
    usual_keys = (key for key in sorted(keys) if counts[key] > MAX_RARE_SHARE * len(rows))
    return tuple(key for key in usual_keys if not is_optional(key, config))


def list_weight_keys(config: DataConfig) -> list[str]:
    """Return the columns of the input on which `data.weight` depends."""
    if config.weight in config.derived:
        return list_input_names(list_steps(config, [config.weight], has_filter=False))
    return [] if config.weight is None else [config.weight]


def iterate_records(text: str) -> Iterator[dict[str, object]]:
    """Yield the valid records. The decoder reports the others."""
    end = 0
    while (start := text.find("{", end)) >= 0:
        try:
            row, end = _DECODER.raw_decode(text, start)
        except (ValueError, RecursionError):
            separator = _NEXT_RECORD.search(text, start)
            end = separator.end() if separator else len(text)
        else:
            yield row
