"""The listed files of a job."""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from scatterfit.core.input_files import InputFile
from scatterfit.core.labels import TrainedCutoff
from scatterfit.data.order.intervals import Intervals, intersect_intervals


class Selection(NamedTuple):
    train: list[InputFile]
    holdout: list[InputFile]
    table_schemas: dict[str, bytes]
    listed_rows: Sequence[InputFile] = ()
    """With `data.row_id`: the files of `data.train` with both ranges, in the join's order."""
    events: Mapping[str, list[InputFile]] = {}
    trained_file_count: int = 0
    trained_end_time: int = 0
    late_times: Mapping[int, Intervals] = {}
    """For these three, see `LabelJoin`."""
    all_rows: Sequence[InputFile] = ()
    """All listed files of `data.train`, if a job with `data.events` has a range or a filter."""
    arrival_times: Mapping[int, int] = {}
    """See `LabelJoin`."""
    tables: Mapping[str, list[InputFile]] = {}
    """Those of `data.lookups` of which the job or `incumbent_columns` has a column."""
    incumbent_columns: Mapping[str, list[str]] = {}
    """By lookup, what the registry's current model reads, with which the gate compares the job."""
    trained_cutoffs: Mapping[int, tuple[TrainedCutoff, ...]] = {}
    """See `Chain`."""


def unite_ranges(listing: Iterable[InputFile], selected: Iterable[InputFile]) -> list[InputFile]:
    """Return each of the `selected` files once with all its selected rows, in listing order."""
    files: dict[str, InputFile] = {}
    for file in selected:
        if (other := files.setdefault(file.name, file)) is not file:
            times = [*(file.time_range or ()), *(other.time_range or ())]
            excluded = intersect_intervals(file.excluded_intervals, other.excluded_intervals)
            bounds = (min(times), max(times)) if times else None
            files[file.name] = replace(file, time_range=bounds, excluded_intervals=excluded)
    return [files[file.name] for file in listing if file.name in files]
