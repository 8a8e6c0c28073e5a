"""Checks that a file of JSON records has the job's columns, since one row may lack any key."""

import json
import re
from collections import Counter
from collections.abc import Iterator
from itertools import islice

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.lookups import find_lookup
from scatterfit.config.sql.program import list_input_names, list_steps
from scatterfit.core.rows import Columns
from scatterfit.data.features.columns import get_features
from scatterfit.data.formats.frames.object_columns import resolve_object_paths
from scatterfit.data.json_paths import add_paths, list_paths
from scatterfit.data.schema import (
    Schema,
    find_partition_values,
    fold_name,
    format_names,
    get_serving_values,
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
    _check_served_keys(head, name, config)
    names = [key for key in list_source_names(config, has_label) if not is_optional(key, config)]
    if has_label and config.filter is not None:
        input_names = list_input_names(list_job_steps(config, has_label))
        names += (key for key in input_names if not find_lookup(config, key))
    expected_names = set(names).difference(find_partition_values(name, names))
    has_content: dict[str, bool] = {}
    for row in iterate_records(head.decode(errors="replace")):
        add_paths(row, has_content)
        if expected_names <= has_content.keys():
            return ()
    if not has_content:  # The decoder reports malformed and overlong records.
        return ()
    empty_parents = tuple(f"{path}." for path, is_filled in has_content.items() if not is_filled)
    absent_names = sorted(
        key for key in expected_names - has_content.keys() if not key.startswith(empty_parents)
    )
    missing_names = [
        key
        for key in absent_names
        if not is_optional(key, config)
        # A map may lack any key.
        and not any(
            key.removesuffix(f".{path}") in has_content for path in list_map_paths(config, key)
        )
    ]
    if missing_names:
        raise InvalidInputError(
            f"{name}: no row in the first {len(head)} bytes has the key "
            f"{format_names(missing_names)}. The keys are {format_names(list(has_content))}. If "
            "the key is rare, or only some files have it, list it in data.optional_columns"
        )
    return tuple(absent_names)


def _check_served_keys(head: bytes, name: str, config: DataConfig) -> None:
    """Other formats ignore letter case, so a serving value must not replace such a key."""
    if not (served_names := get_serving_values(config)):
        return
    keys = _count_keys(head)
    spellings = {fold_name(key): key for key in keys}
    for key in sorted(served_names.keys() - keys):
        if fold_name(key) in spellings:
            raise InvalidInputError(
                f"{name}: the rows have the key {spellings[fold_name(key)]!r} instead of {key!r}, "
                "which has a serving value; letter case matters in JSON, so rename or omit that key"
            )


def list_map_paths(config: DataConfig, name: str) -> set[str]:
    """Return the rest of `name` below each map of training, unless it is a field of the entries."""
    features = get_features(config)
    return {
        path
        for path in resolve_object_paths(features, name)[1]
        if path.lower().partition(".")[0] not in ("key", "value")
        # The array of a list of maps has no entries.
        and f"{fold_name(name.removesuffix(f'.{path}'))}.[].MAP" not in features.object_paths
    }


def add_usual_keys(schema: Schema, head: bytes, name: str, config: DataConfig) -> Schema:
    """Return `schema` with the keys that must not disappear from the file with `head`."""
    if not (keys := _find_usual_keys(head, name, config)):
        return schema
    from scatterfit.config.sql.analysis import list_nullable_columns

    tested_names = {
        step.expression.column_names[index]
        for step in list_steps(config, filter(None, [config.weight]), has_filter=True)
        for index in list_nullable_columns(step.expression.sql)
    }
    nullable_keys = tuple(key for key in keys if key in tested_names)
    first_keys = frozenset(_count_keys(head) if nullable_keys else ())
    return replace(schema, usual_keys=keys, nullable_keys=nullable_keys, first_keys=first_keys)


def has_new_key(schema: Schema, text: bytes) -> bool:
    """Return whether a key that the start of the file lacks is usual at the start of `text`."""
    counts = _count_keys(text)
    new_keys = counts.keys() - schema.first_keys
    return any(counts[key] > MAX_RARE_SHARE * FIRST_ROW_COUNT for key in new_keys)


def _count_keys(text: bytes) -> Counter[str]:
    rows = islice(iterate_records(text.decode(errors="replace")), FIRST_ROW_COUNT)
    return Counter(key for row in rows for key in set(list_paths(row)))


def _find_usual_keys(head: bytes, name: str, config: DataConfig) -> tuple[str, ...]:
    """Return `Schema.usual_keys` of the file that starts with `head`."""
    names = list_input_names(list_steps(config, (), has_filter=True))
    names += list_weight_keys(config) + list_time_sources(config)
    keys = set(names)
    keys.difference_update(find_partition_values(name, names))
    if not keys:
        return ()
    rows = list(islice(iterate_records(head.decode(errors="replace")), FIRST_ROW_COUNT))
    prefixes = {key.rsplit(".", count)[0] for key in keys for count in range(key.count(".") + 1)}
    is_flat = not any("." in key for key in keys)
    counts: Counter[str] = Counter()
    for row in rows:
        paths = row if is_flat else list_paths({k: row[k] for k in prefixes & row.keys()})
        for key in keys.intersection(paths):
            counts[key] += 1
    usual_keys = (key for key in sorted(keys) if counts[key] > MAX_RARE_SHARE * len(rows))
    return tuple(key for key in usual_keys if not is_optional(key, config))


def list_weight_keys(config: DataConfig) -> list[str]:
    """Return the columns of the input on which `data.weight` depends."""
    if config.weight in config.derived:
        return list_input_names(list_steps(config, [config.weight], has_filter=False))
    return [] if config.weight is None else [config.weight]


def list_watched_time_keys(config: DataConfig, columns: Columns) -> list[str]:
    """Return the keys whose absence may leave a row without the time that is read."""
    is_watched = columns.time_kind is not None and not columns.allows_time_gaps
    return list_time_sources(config) if is_watched else []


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
