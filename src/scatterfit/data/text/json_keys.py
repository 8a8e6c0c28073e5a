"""Checks that a sample of JSON lines has the job's columns, since a single row may lack any key."""

import codecs
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress

import msgspec

from scatterfit.config.data import DataConfig
from scatterfit.data.files.compression import decompress_prefix
from scatterfit.data.files.reading import FileReader
from scatterfit.data.inspection.samples import select_evenly
from scatterfit.data.schema import (
    find_partition_values,
    format_names,
    is_optional,
    list_source_names,
)
from scatterfit.errors import InvalidInputError

SAMPLED_FILE_COUNT = 16
SAMPLE_SIZE = 1 << 20


def check_stored_keys(readers: Sequence[FileReader], config: DataConfig) -> None:
    """Like `check_keys`, for the heads of evenly spaced files. Usually one is read."""

    def read_head(reader: FileReader) -> tuple[str, bytes]:
        name = reader.file.name
        return name, decompress_prefix(reader.read_range(0, SAMPLE_SIZE), name, SAMPLE_SIZE)[0]

    readers = [reader for reader in readers if reader.file.size]
    indices = select_evenly(len(readers), SAMPLED_FILE_COUNT)
    check_keys((read_head(readers[index]) for index in indices), config, has_label=True)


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
