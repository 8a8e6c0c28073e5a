"""Reads the rows of a lookup table with the one reader. Imports no kernel."""

import dataclasses
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import NamedTuple

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.features import FeatureSpec
from scatterfit.core.input_files import FileRange, FileSource, InputFile
from scatterfit.core.rows import RowBatch
from scatterfit.data.features.columns import ExpressionError, get_columns
from scatterfit.data.formats.interface import Layout, RowRequest
from scatterfit.data.reader import RangeReader
from scatterfit.errors import InvalidInputError


class TableOrigin(NamedTuple):
    """The first observation of a batch of table rows, whose columns are further observations."""

    lookup_name: str
    file: InputFile


@contextmanager
def name_lookup(name: str) -> Iterator[None]:
    """Add the lookup's key to the message of an error about its table."""
    prefix = f"data.lookups.{name}: "
    try:
        yield
    except InvalidInputError as error:
        if str(error).startswith(prefix):
            raise
        # The reader's advice is about the columns of the rows.
        message = str(error).partition("; the job selects from them")[0]
        # The caller must not take an error of the table for one of the job's expressions.
        kind = InvalidInputError if isinstance(error, ExpressionError) else type(error)
        raise kind(prefix + message) from None


def create_table_config(config: DataConfig, name: str, column_names: Sequence[str]) -> DataConfig:
    """Return the `[data]` table that reads the keys, the time and `column_names` of a lookup."""
    lookup = config.lookups[name]
    names = [*lookup.keys.values(), *filter(None, [lookup.time]), *column_names]
    features = FeatureSpec(fields=(), kept_names=tuple(dict.fromkeys(names)))
    return replace(config.create_lookup_config(name), train=(), features=features)


def create_table_reader(
    table_config: DataConfig,
    files: Sequence[InputFile],
    source: FileSource,
    layout: Layout | None = None,
) -> RangeReader:
    """A table has no label, and none of its rows is skipped, as among rows to predict."""
    request = RowRequest(table_config, get_columns(table_config), is_prediction=True)
    return RangeReader(files, request, source, layout)


def iterate_table_rows(
    name: str, reader: RangeReader, files: Sequence[InputFile], ranges: Sequence[FileRange]
) -> Iterator[RowBatch]:
    """Start the downloads of `ranges`, and return their batches, each with a `TableOrigin`."""
    ranges = [part for part in ranges if part.size]
    origins = (TableOrigin(name, files[part.file_index]) for part in ranges)
    return (
        dataclasses.replace(batch, observations=(origin, *batch.observations))
        for origin, batches in zip(origins, reader.iterate_ranges(ranges, {}), strict=True)
        for batch in batches
    )
