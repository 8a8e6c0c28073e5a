"""Converts data frames to Arrow. Only imported for such input."""

import sys
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from scatterfit.config.data import DataConfig
from scatterfit.data.arrow.selection import ColumnSelector
from scatterfit.data.files.local import translate_os_errors
from scatterfit.data.schema import list_source_names
from scatterfit.errors import InvalidInputError


@contextmanager
def translate_conversion_errors(name: str) -> Iterator[None]:
    """Raise Arrow's error about the values of the frame `name` as an `InvalidInputError`."""
    try:
        yield
    except (
        pa.ArrowInvalid,
        pa.ArrowTypeError,
        pa.ArrowNotImplementedError,
        OverflowError,
    ) as error:
        raise InvalidInputError(f"{name} cannot be converted to Arrow: {error}") from None


def read_frame(frame: Any, name: str, config: DataConfig, has_label: bool) -> pa.RecordBatchReader:
    """Return the job's columns of a data frame, an Arrow stream or a mapping of columns."""

    def select_names(names: list[str]) -> list[str]:
        selected_names = list_source_names(config, has_label)
        # If no column is needed, one still gives the number of rows.
        return ColumnSelector(names, name, config, selected_names).column_names or names[:1]

    polars = sys.modules.get("polars")
    if polars and isinstance(frame, polars.DataFrame):
        # Unlike the stream, this has no dictionaries of string views, which Parquet cannot write.
        return frame[select_names(frame.columns)].to_arrow().to_reader()
    pandas = sys.modules.get("pandas")
    if pandas and isinstance(frame, pandas.DataFrame):
        index_names = [key for key in frame.index.names if key and key not in frame]
        frame = frame.reset_index(index_names) if index_names else frame
    elif not isinstance(frame, Mapping):
        reader = pa.RecordBatchReader.from_stream(frame)
        names = select_names(reader.schema.names)
        schema = pa.schema(map(reader.schema.field, names))
        return pa.RecordBatchReader.from_batches(schema, (batch.select(names) for batch in reader))
    # Other columns may hold objects that Arrow cannot convert.
    names = select_names(list(map(str, frame)))
    arrays = {str(key): _convert_column(frame[key]) for key in frame if str(key) in names}
    return pa.table(arrays).to_reader()


def write_frame(frame: Any, path: str, name: str, config: DataConfig) -> None:
    """Write the columns that the job trains on to the Parquet file `path`."""
    with translate_conversion_errors(name), translate_os_errors(name):
        table = read_frame(frame, name, config, has_label=True).read_all()
        # Row groups affect the digest of a large input, so they are those of `to_parquet`.
        pq.write_table(table, path)


def _convert_column(values: Any) -> pa.Array:
    if isinstance(values, Mapping):  # The columns of a struct.
        fields = {str(key): _convert_column(field) for key, field in values.items()}
        return pa.table(fields).to_struct_array()
    if isinstance(values, str | bytes) or not isinstance(values, Iterable):
        raise pa.ArrowTypeError(f"{values!r:.40} is one value, expected a list with one per row")
    try:
        return pa.array(values, from_pandas=True)
    except (OverflowError, pa.ArrowInvalid, pa.ArrowTypeError):
        # Identifiers can exceed int64, and pandas can leave them as a mix of integers and strings.
        texts = [str(value) if isinstance(value, int | np.integer) else value for value in values]
        return pa.array(texts, from_pandas=True)
