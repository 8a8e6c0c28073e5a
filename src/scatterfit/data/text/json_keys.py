"""Checks that a sample of JSON lines has the job's columns, since a single row may lack any key."""

import codecs
from collections.abc import Iterable, Iterator
from contextlib import suppress

import msgspec

from scatterfit.config.data import DataConfig
from scatterfit.data.schema import (
    find_partition_values,
    format_names,
    is_optional,
    list_source_names,
)
from scatterfit.errors import InvalidInputError


def check_keys(heads: Iterable[tuple[str, bytes]], config: DataConfig, has_label: bool) -> None:
    """Raise `InvalidInputError` if no row of the (name, text) pairs has a required column."""
    source_names = list_source_names(config, has_label)
    missing_names = {name for name in source_names if not is_optional(name, config)}
    paths: set[str] = set()
    first_name = None
    for name, text in heads:
        missing_names -= set(find_partition_values(name, missing_names))
        for line in text.split(b"\n"):
            with suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError):
                row = msgspec.json.decode(line.removeprefix(codecs.BOM_UTF8), type=dict)
                paths.update(_iterate_paths(row, ""))
                first_name = first_name or name
            if missing_names <= paths:
                return
    if first_name:
        names = format_names(sorted(missing_names - paths))
        raise InvalidInputError(
            f"{first_name}: no sampled row has the key {names}. "
            f"The keys are {format_names(sorted(paths))}; list a rare key in data.optional_columns"
        )


def _iterate_paths(value: object, prefix: str) -> Iterator[str]:
    if isinstance(value, list):
        for item in value:
            yield from _iterate_paths(item, prefix)
    elif isinstance(value, dict):
        for key, member in value.items():
            yield prefix + key
            yield from _iterate_paths(member, f"{prefix}{key}.")
