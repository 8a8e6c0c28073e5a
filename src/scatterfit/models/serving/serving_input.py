"""The rows that a model scores. No row is skipped, so the output aligns with the input."""

import os
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, ExitStack, nullcontext
from functools import partial
from pathlib import Path
from types import MappingProxyType
from typing import Any, NamedTuple, Protocol, get_args

from msgspec.structs import replace

from scatterfit.config.data import DataConfig, Quoting
from scatterfit.config.local_paths import expand_local_path
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.core.lookups import LookupRows
from scatterfit.core.rows import DEFAULT_OPTIONS, RowBatch, RowOptions
from scatterfit.data.features.columns import get_columns, get_features
from scatterfit.data.formats.frames.object_columns import TABLE_NAME
from scatterfit.data.formats.frames.short_forms import convert_rows
from scatterfit.data.formats.interface import RowRequest, open_cursor
from scatterfit.data.lookups.binding import bind_lookups
from scatterfit.data.sources.content import (
    FIRST_READ_SIZE,
    SequentialContent,
    open_content,
    read_head,
)
from scatterfit.data.sources.listing import list_local_files
from scatterfit.data.sources.local import LocalStorage, translate_os_errors
from scatterfit.errors import InvalidInputError
from scatterfit.models.serving.supplied_objects import check_supplied_objects


class ArrowStream(Protocol):
    """An Arrow table, record batch or reader, or a pandas or polars data frame."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any: ...


PathLike = str | os.PathLike[str]
PredictionInput = (
    PathLike | Iterable[PathLike] | ArrowStream | Mapping[str, Any] | Sequence[Mapping[str, Any]]
)

URL_SCHEMES = ("s3:", "iceberg:")
NO_TABLES: Mapping[str, LookupRows] = MappingProxyType({})


class ListedFiles(NamedTuple):
    files: list[InputFile]
    table_schemas: dict[str, bytes]
    source: FileSource


FileOpener = Callable[[Sequence[str]], AbstractContextManager[ListedFiles]]
"""Takes the result of `resolve_patterns`."""


def open_local_files(patterns: Sequence[str]) -> AbstractContextManager[ListedFiles]:
    """The `FileOpener` for local files, directories, globs and pipes."""
    table_schemas: dict[str, bytes] = {}
    files = [file for pattern in patterns for file in _expand_pattern(pattern, table_schemas)]
    return nullcontext(ListedFiles(files, table_schemas, LocalStorage()))


def iterate_input_batches(
    source: PredictionInput,
    config: DataConfig,
    options: RowOptions = DEFAULT_OPTIONS,
    quoting: Quoting | None = None,
    open_files: FileOpener = open_local_files,
    max_list_value_count: int | None = None,
    lookup_tables: Mapping[str, LookupRows] = NO_TABLES,
) -> Iterator[RowBatch]:
    """Yield the rows of a table, or of the files that `open_files` lists, in order.

    Each file may have any format and needs no label. Raises `InvalidInputError` for a malformed
    row, if the files have no row at all, and if the lists of a table exceed `max_list_value_count`.
    """
    config = prepare_config(config)
    columns = get_columns(config, options)._replace(lookup_tables=lookup_tables)
    source = convert_short_forms(source, config, lookup_tables)
    if is_table(source):
        from scatterfit.data.formats.tables import iterate_table_batches

        yield from iterate_table_batches(source, config, columns, max_list_value_count)
        return
    patterns = resolve_patterns(source)
    config = apply_quoting(config, quoting)
    is_empty = True
    with open_files(patterns) as (files, table_schemas, storage):
        config = replace(config, table_schemas=table_schemas)
        request = RowRequest(config, columns, is_prediction=True)
        for file in files:
            for batch in _iterate_file_batches(file, request, storage) if file.size else ():
                if batch.row_count:
                    is_empty = False
                    yield batch
    if is_empty:
        raise InvalidInputError(f"{', '.join(patterns)}: the input is empty (no rows)")


def convert_short_forms(
    source: Any, config: DataConfig, tables: Mapping[str, LookupRows], has_label: bool = False
) -> Any:
    """Like `convert_rows`, which must know which of the lookups the rows themselves supply."""
    if not config.lookups:
        return convert_rows(source, config, has_label)
    has_dicts = isinstance(source, list | tuple) and source and isinstance(source[0], Mapping)
    if has_dicts or isinstance(source, Mapping) or type(source).__module__.startswith("pandas"):
        check_supplied_objects(source, config, tables, has_label)
    if has_dicts:
        names = {str(key) for row in source if isinstance(row, Mapping) for key in row}
        columns = get_columns(config)._replace(lookup_tables=tables)
        prepared = prepare_config(config)
        bound = bind_lookups(prepared, sorted(names), columns, TABLE_NAME, not has_label)
        config = replace(config, lookups=bound.lookups, time=bound.time)
    else:  # A matrix has no names, so it has the keys of exactly the lookups that have a table.
        config = select_latest_versions(config, tables)
    return convert_rows(source, config, has_label)


def select_latest_versions(config: DataConfig, names: Collection[str]) -> DataConfig:
    """Return `config` with only the lookups `names`, which then read no time of the rows."""
    lookups = {
        name: replace(lookup, time=None, delay_seconds=0.0)
        for name, lookup in config.lookups.items()
        if name in names
    }
    return replace(config, lookups=lookups)


def is_table(source: PredictionInput) -> bool:
    """Return whether `source` has rows in memory, as opposed to the names of files."""
    return isinstance(source, (dict, Mapping)) or hasattr(source, "__arrow_c_stream__")


def is_url(pattern: str) -> bool:
    """Return whether a result of `resolve_patterns` needs the store."""
    return pattern.startswith(URL_SCHEMES)


def prepare_config(config: DataConfig) -> DataConfig:
    """Return the `[data]` table of an export in the form that reads rows to predict."""
    # Only training reports fractions.
    features = replace(get_features(config), fractions={}, accepts_any_format=True)
    config = replace(config, features=features)
    config = _apply_serving_values(config) if config.serving_values else config
    return replace(config, max_skipped_row_count=0)


def _apply_serving_values(config: DataConfig) -> DataConfig:
    values = {name: str(value) for name, value in config.serving_values.items()}
    return replace(
        config,
        optional_columns=(*config.optional_columns, *values),
        features=replace(get_features(config), default_values=values),
    )


def apply_quoting(config: DataConfig, quoting: Quoting | None) -> DataConfig:
    """Return `config` with the `quoting` of all files to score, if the caller declares one."""
    features = get_features(config)
    if quoting is None:
        is_default = config.quoting == "standard" and features.version < 5
        return replace(config, quoting=None) if is_default else config
    if quoting not in get_args(Quoting):
        raise InvalidInputError(f"quoting is {quoting!r}, expected one of {get_args(Quoting)}")
    return replace(config, quoting=quoting, features=replace(features, delimiters=()))


def resolve_patterns(source: Any) -> list[str]:
    """Return URLs, and absolute paths, in which all partition directories are visible."""
    if hasattr(source, "columns"):  # Iterating over a pandas frame yields its column names.
        raise InvalidInputError(
            f"expected paths or URLs, but got a {type(source).__name__}; write it to a file first"
        )
    try:
        names = [source] if isinstance(source, str | os.PathLike) else source
        return list(map(_resolve_pattern, names))
    except TypeError as error:
        raise InvalidInputError(
            "the rows must be paths, dicts, a data frame or a table, or a mapping from column names"
            f" to columns: {error}"
        ) from None


def _resolve_pattern(name: PathLike) -> str:
    scheme, slash, rest = os.fspath(name).partition("/")
    if slash and scheme in URL_SCHEMES:
        return f"{scheme}//{rest.lstrip('/')}"  # `pathlib` reduces the two slashes to one.
    return str(expand_local_path(name).absolute())


def _expand_pattern(pattern: str, table_schemas: dict[str, bytes]) -> list[InputFile]:
    if is_url(pattern):
        raise InvalidInputError(f"{pattern}: only a model from scatterfit.load_model reads URLs")
    path = Path(pattern)
    if path.exists() and not (path.is_dir() or path.is_file()):  # A pipe.
        return [InputFile(pattern, 1)]  # Its one range has all rows.
    return list_local_files(pattern, table_schemas)


def _iterate_file_batches(
    file: InputFile, request: RowRequest, source: FileSource
) -> Iterator[RowBatch]:
    path = Path(file.path)
    with translate_os_errors(file.name), ExitStack() as stack:
        if file.bucket or path.is_file():
            content = open_content(read_head(file, source))
        else:
            stream = stack.enter_context(path.open("rb"))
            content = SequentialContent(file, iter(partial(stream.read, FIRST_READ_SIZE), b""))
        yield from open_cursor(content, request, 0, file.size).read_rows(0, file.size)
