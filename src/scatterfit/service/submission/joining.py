"""Describes the join of a job with `data.row_id`, and gives inspection labelled rows."""

from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, NamedTuple

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import FileSource, InputFile, TailSource
from scatterfit.data.labels.maturity import list_delayed_labels
from scatterfit.preparation.join.spec import LabelJoin
from scatterfit.service.submission.selection import Selection

if TYPE_CHECKING:
    from scatterfit.preparation.join.joined_source import JoinedSource

MAX_LOCAL_SIZE = 256 << 20
MAX_LOCAL_RECORD_COUNT = 16_000_000
"""The client computes the join itself up to this many records, and stored bytes of their keys."""


class Labelling(NamedTuple):
    source: FileSource
    """Through which inspection reads the training rows."""
    join: LabelJoin | None = None
    cutoffs: Mapping[str, int] = {}
    is_exact: bool = True
    """Whether `source` yields the rows of the workers, and `cutoffs` are theirs."""
    has_real_labels: bool = True
    has_joined_holdout: bool = False


def prepare_labels(
    config: DataConfig, selection: Selection, source: TailSource, may_tune: bool
) -> Labelling:
    """The time of this call is bounded, whatever the size of the inputs."""
    from scatterfit.preparation.join.creation import create_join
    from scatterfit.preparation.join.sampled_labels import SampledLabelSource

    row_files = list(selection.listed_rows)
    has_joined_holdout = bool(config.holdout_range)
    if config.holdout and not has_columns(selection.holdout, list(config.events), config, source):
        has_joined_holdout = True
        row_files += selection.holdout
    join = create_join(config, row_files, selection.events, source)
    join = replace(
        join,
        trained_file_count=selection.trained_file_count,
        trained_end_time=selection.trained_end_time,
        late_times=dict(selection.late_times),
        arrival_times=dict(selection.arrival_times),
        delayed_labels={
            name: selection.trained_cutoffs.get(config.label_names.index(name), ())
            for name in list_delayed_labels(config)
        },
    )
    size = sum(stream.size * stream.layout.read_fraction for stream in join.list_inputs())
    record_count = sum(stream.row_count for stream in join.list_inputs())
    if size <= MAX_LOCAL_SIZE and record_count <= MAX_LOCAL_RECORD_COUNT:
        join, joined = _run_local_join(join, config, selection, source)
        cutoffs = joined.counts.get_cutoffs()
        return Labelling(joined, join, cutoffs, has_joined_holdout=has_joined_holdout)
    sampled = SampledLabelSource(source, join, config, may_tune)
    return Labelling(
        sampled, join, sampled.cutoffs, False, sampled.has_real_labels, has_joined_holdout
    )


def _run_local_join(
    join: LabelJoin, config: DataConfig, selection: Selection, source: TailSource
) -> tuple[LabelJoin, "JoinedSource"]:
    """Return `join` with its `low_traffic_labels`, and its result."""
    from scatterfit.preparation.join.adjacent_rows import has_usual_rate
    from scatterfit.preparation.join.local import run_join
    from scatterfit.preparation.join.lost_events import LostEventsError

    while True:
        try:
            return join, run_join(join, config, selection.train, source)
        except LostEventsError as error:
            name, interval, files = error.label_name, error.interval, selection.all_rows
            if not (interval and files) or name in join.low_traffic_labels:
                raise
            if not has_usual_rate(files, join.rows.config, join.events[name], interval, source):
                raise
            join = replace(join, low_traffic_labels=(*join.low_traffic_labels, name))


def has_columns(
    files: Sequence[InputFile], names: Sequence[str], config: DataConfig, source: FileSource
) -> bool:
    """Test the largest of `files`. If it has `names`, reading another file without them fails."""
    from scatterfit.data.times.values import has_column  # Imports pyarrow.

    largest = sorted(files, key=lambda file: file.size)[-1:]
    return all(has_column(file, name, config, source) for file in largest for name in names)
