"""The rows that a model scores. No row is skipped, so the output aligns with the input."""

import os
from collections.abc import Iterable, Iterator, Mapping
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any, Protocol, get_args

from msgspec.structs import replace

from scatterfit.config.data import DataConfig, Quoting
from scatterfit.core.input_files import InputFile
from scatterfit.core.rows import DEFAULT_OPTIONS, RowBatch, RowOptions
from scatterfit.data.features.columns import get_columns, get_features
from scatterfit.data.formats.interface import RowRequest, open_cursor
from scatterfit.data.sources.content import (
    FIRST_READ_SIZE,
    SequentialContent,
    open_content,
    read_head,
)
from scatterfit.data.sources.listing import list_local_files
from scatterfit.data.sources.local import LocalStorage, translate_os_errors
from scatterfit.errors import InvalidInputError


class ArrowStream(Protocol):
    """An Arrow table, record batch or reader, or a pandas or polars data frame."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any: ...


PathLike = str | os.PathLike[str]
PredictionInput = PathLike | Iterable[PathLike] | ArrowStream | Mapping[str, Any]


def iterate_input_batches(
    source: PredictionInput,
    config: DataConfig,
    options: RowOptions = DEFAULT_OPTIONS,
    quoting: Quoting | None = None,
) -> Iterator[RowBatch]:
    """Yield the rows of a table, or of local files, directories, globs or pipes, in order.

    Each file may have any format and needs no label. Raises `InvalidInputError` for a malformed
    row, and if the files have no row at all.
    """
    if config.features and config.features.fractions:  # Only training reports them.
        config = replace(config, features=replace(config.features, fractions={}))
    config = _apply_serving_values(config) if config.serving_values else config
    config, columns = replace(config, max_skipped_row_count=0), get_columns(config, options)
    if isinstance(source, Mapping) or hasattr(source, "__arrow_c_stream__"):
        from scatterfit.data.formats.tables import iterate_table_batches

        yield from iterate_table_batches(source, config, columns)
        return
    paths = _convert_paths(source)
    config = _apply_quoting(config, quoting)
    is_empty = True
    table_schemas: dict[str, bytes] = {}
    files = [file for path in paths for file in _expand_path(path, table_schemas)]
    request = RowRequest(replace(config, table_schemas=table_schemas), columns, is_prediction=True)
    for file in files:
        for batch in _iterate_file_batches(file, request) if file.size else ():
            if batch.row_count:
                is_empty = False
                yield batch
    if is_empty:
        raise InvalidInputError(f"{', '.join(map(str, paths))}: the input is empty (no rows)")


def _apply_serving_values(config: DataConfig) -> DataConfig:
    values = {name: str(value) for name, value in config.serving_values.items()}
    return replace(
        config,
        optional_columns=(*config.optional_columns, *values),
        features=replace(get_features(config), default_values=values),
    )


def _apply_quoting(config: DataConfig, quoting: Quoting | None) -> DataConfig:
    """Return `config` with the `quoting` of all files to score, if the caller declares one."""
    features = get_features(config)
    if quoting is None:
        is_default = config.quoting == "standard" and features.version < 5
        return replace(config, quoting=None) if is_default else config
    if quoting not in get_args(Quoting):
        raise InvalidInputError(f"quoting is {quoting!r}, expected one of {get_args(Quoting)}")
    return replace(config, quoting=quoting, features=replace(features, delimiters=()))


def _convert_paths(source: PathLike | Iterable[PathLike]) -> list[Path]:
    try:
        return [Path(source)] if isinstance(source, str | os.PathLike) else list(map(Path, source))
    except TypeError as error:
        raise InvalidInputError(
            "the rows must be paths, a data frame, an Arrow table, or a mapping from column names "
            f"to columns: {error}"
        ) from None


def _expand_path(path: Path, table_schemas: dict[str, bytes]) -> list[InputFile]:
    """Return files with absolute paths, in which all partition directories are visible."""
    if path.parts[:1] == ("s3:",):
        raise InvalidInputError("predict reads local files, not s3:// URLs: download them first")
    name = str(path.absolute())
    if path.exists() and not (path.is_dir() or path.is_file()):  # A pipe.
        return [InputFile(name, 1)]  # Its one range has all rows.
    return list_local_files(name, table_schemas)


def _iterate_file_batches(file: InputFile, request: RowRequest) -> Iterator[RowBatch]:
    path = Path(file.path)
    with translate_os_errors(file.name), ExitStack() as stack:
        if path.is_file():
            content = open_content(read_head(file, LocalStorage()))
        else:
            stream = stack.enter_context(path.open("rb"))
            content = SequentialContent(file, iter(partial(stream.read, FIRST_READ_SIZE), b""))
        yield from open_cursor(content, request, 0, file.size).read_rows(0, file.size)
