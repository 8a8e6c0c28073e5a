"""Lets files of events lack inputs of a derived key or time that `data.optional_columns` lists.

See journal/bugs/renamed-event-key-is-refused.md.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.sql.program import list_input_names, list_steps
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.core.rows import RowBatch
from scatterfit.data.schema import is_optional, list_time_sources
from scatterfit.data.sources.reading import map_ahead
from scatterfit.data.times.values import has_column
from scatterfit.errors import InvalidInputError


def list_optional_inputs(stream: DataConfig, config: DataConfig) -> list[str]:
    """Return the inputs of the derived key and time of `stream` that the job's `config` lists as
    optional. Those of the filter are left out, since it would drop all events without them."""
    steps = list_steps(stream, [str(stream.row_id), str(stream.time)], has_filter=False)
    filter_names = list_input_names(list_steps(stream, [], has_filter=True))
    names = (name for name in list_input_names(steps) if name not in filter_names)
    return [name for name in names if is_optional(name, config)]


def list_incomplete_files(
    stream: DataConfig, files: Sequence[InputFile], source: FileSource
) -> list[int]:
    """Return the indices of the `files` that lack an input of the key or the time."""
    names = (str(stream.row_id), str(stream.time))

    def has_inputs(file: InputFile) -> bool:
        return not file.size or all(has_column(file, name, stream, source) for name in names)

    return [index for index, is_whole in enumerate(map_ahead(has_inputs, files)) if not is_whole]


def check_optional_inputs(stream: DataConfig, file: InputFile, source: FileSource) -> None:
    """Raise `InvalidInputError` if `file` has none of the optional inputs of the key or the time.

    This replaces `check_first_events` if the filter drops all events at the start of the file.
    """
    for name in (str(stream.row_id), str(stream.time)):
        inputs = list_time_sources(replace(stream, time=name))
        inputs = [other for other in inputs if other != name and is_optional(other, stream)]
        if inputs and not any(has_column(file, other, stream, source) for other in inputs):
            raise InvalidInputError(
                f"{file.name} has none of the columns {', '.join(map(repr, inputs))}, from which "
                f"{name!r} is read. If a column was renamed, read all its names with coalesce"
            )


def check_first_events(stream: DataConfig, file: InputFile, batches: Sequence[RowBatch]) -> None:
    """Raise `InvalidInputError` if the events at the start of `file` all lack the time, or all
    lack a key that is not optional itself. The columns may be optional only for the rows."""
    batches = [batch for batch in batches if batch.row_count]
    has_values = {
        stream.time: any(b.times is not None and not np.isnan(b.times).all() for b in batches),
        stream.row_id: is_optional(str(stream.row_id), stream)
        or any(b.row_keys is not None and b.row_keys.any() for b in batches),
    }
    for name, has_value in has_values.items():
        if batches and not has_value:
            inputs = list_time_sources(replace(stream, time=name))
            raise InvalidInputError(
                f"{file.name}: its first events have no value for {name!r}, which is read from "
                f"{', '.join(map(repr, inputs))}. If a column was renamed, read all its names with "
                "coalesce"
            )
