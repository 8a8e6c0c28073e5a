"""The record of what a warm-start chain has trained on. See journal/chain-record.md.

Warm starts, holdouts and the gate all read this record, and no ancestor's run.
"""

import math
import re
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from functools import cache, lru_cache
from os.path import normpath

import msgspec
import xxhash
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.features import ColumnType
from scatterfit.config.job import Job
from scatterfit.config.lookups import list_read_lookups
from scatterfit.config.sql.program import list_steps
from scatterfit.config.times import MICROSECONDS_PER_DAY, parse_instant, parse_time_range
from scatterfit.core.input_files import InputFile, TimeKind
from scatterfit.core.labels import TrainedCutoff
from scatterfit.core.row_counts import RowCounts
from scatterfit.data.dataset import Dataset
from scatterfit.data.features.columns import get_features
from scatterfit.data.labels.maturity import get_leading_index, list_closed_times
from scatterfit.data.order.intervals import (
    ALL_TIMES,
    Intervals,
    intersect_intervals,
    subtract_intervals,
)
from scatterfit.data.order.path_times import assign_path_times
from scatterfit.data.order.times import merge_intervals
from scatterfit.nightly.chain_counts import ChainCounts
from scatterfit.nightly.trained_cutoffs import add_trained_cutoffs
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.spec import RunSpec

MAX_OLD_FILE_COUNT = 20_000
"""Of the files that the last run has not listed, the oldest beyond this count are merged by day."""

_ETAG_PREFIX = re.compile(r"^.*(?=[0-9a-f]{16}-[0-9a-f]+\"?$)")
"""The part of an emulator's ETag that a copy of its directory can change."""


class RowFilter(msgspec.Struct, frozen=True, omit_defaults=True):
    """A SQL condition, with the `data.derived` and `data.column_types` that it depends on."""

    condition: str
    derived: tuple[tuple[str, str], ...] = ()
    column_types: tuple[tuple[str, ColumnType], ...] = ()


class Reading(msgspec.Struct, frozen=True, omit_defaults=True):
    """How runs have selected their training rows from a file, apart from the rows' times."""

    label: str
    row_filter: RowFilter | None = None
    """Earlier releases have recorded none for a job with `data.train_range`."""
    split_digest: str = ""
    """See `compute_split_digest`."""
    held_out_fraction: float = 0.0
    label_index: int = 0
    """The head, which keeps its rows if `label` is renamed."""

    def get_unseen_fraction(self, split_digest: str) -> float:
        """Return the fraction of the lowest hashes of that split which was not trained on."""
        return self.held_out_fraction if split_digest == self.split_digest else 0.0


class TrainedRows(msgspec.Struct, frozen=True, array_like=True):
    """The rows that have a time in `intervals`, and that one of the readings selects."""

    intervals: Intervals
    reading_indices: tuple[int, ...]
    is_certain: bool = True
    """False if the file has replaced trained ones, and no time shows whether it has their rows.
    Also False for the rows of a run that has not finished."""


class TrainedFile(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    name: str
    size: int
    version: str
    """The digest or the ETag. Empty if the entry stands for several old files."""
    rows: tuple[TrainedRows, ...]
    time_kind: TimeKind | None
    """None unless `intervals` tell the trained rows from those that arrive later."""
    intervals: Intervals
    """The times of the trained rows that no later file of the record has taken over."""
    expired_pattern: str = ""
    """If the entry stands for expired files, a pattern that selects them. `name` is the last."""
    arrival_time: int | None = None
    """See `LabelJoin.arrival_times`. None for a rewritten file, whose rows have several."""


class Chain(msgspec.Struct, frozen=True):
    readings: tuple[Reading, ...] = ()
    files: tuple[TrainedFile, ...] = ()
    """In the order of their last use."""
    listed_count: int = 0
    """The number of final `files` that the last submission has listed."""
    intervals: dict[str, Intervals] = {}
    """By label, the union of all `data.train_range`, or else of the instants of the files."""
    counts: ChainCounts = msgspec.field(default_factory=ChainCounts)
    copy_patterns: tuple[str, ...] = ()
    """The paths, on any date, that have had exact copies of rows whose files were not listed."""
    trained_cutoffs: dict[int, tuple[TrainedCutoff, ...]] = {}
    """By label index and in time order, how far a head has trained on rows that were open."""


def add_run(
    chain: Chain,
    spec: RunSpec,
    counts: RowCounts | None = None,
    cutoffs: Mapping[str, int] | None = None,
    is_finished: bool = True,
) -> Chain:
    """Return the record of a run, given its base's, and what its tasks and its join have found."""
    inputs = msgspec.json.decode(spec.inputs, type=Inputs)
    train = inputs.train
    cutoffs = cutoffs or inputs.estimated_cutoffs
    closed_times = list_closed_times(train.config, cutoffs)
    config = train.config
    files = [file for file in train.files if file.size]
    if not any(file.time_kind for file in files):  # As in the specs of earlier releases.
        files = assign_path_times(files)
    readings = {reading: index for index, reading in enumerate(chain.readings)}
    row_filter = describe_row_filter(config)
    held_out_fraction = get_held_out_fraction(spec, train)

    @cache
    def describe_rows(
        excluded: Intervals, max_fraction: float, closed: tuple[Intervals, ...]
    ) -> list[TrainedRows]:
        fraction = min(held_out_fraction, max_fraction)
        split_digest = compute_split_digest(config, config, excluded) if fraction else ""
        rows = []
        for index, name in enumerate(config.label_names):
            reading = Reading(name, row_filter, split_digest, fraction, index)
            intervals = subtract_intervals(closed[index], excluded)
            reading_index = readings.setdefault(reading, len(readings))
            rows.append(TrainedRows(intervals, (reading_index,), is_finished))
        return rows

    arrival_times = _get_arrival_times(inputs)
    added = []
    for file in files:
        closed = tuple(_extend_closed_times(config, file, times) for times in closed_times)
        rows = describe_rows(file.excluded_intervals, file.max_holdout_fraction, closed)
        entry = describe_file(spec.job, file, rows)
        added.append(replace(entry, arrival_time=arrival_times.get(file.name)))
    times = _get_range_times(config) or unite_instants(added)
    intervals = {
        name: merge_intervals(chain.intervals.get(name, ()), intersect_intervals(times, closed))
        for name, closed in zip(config.label_names, closed_times, strict=True)
    }
    merged = merge_files([*chain.files, *added])
    old_count = max(0, len(merged) - len(added) - chain.listed_count - MAX_OLD_FILE_COUNT)
    listed_files = merge_files([*list_last_files(chain), *added])
    chain_counts = get_comparable_counts(chain, config)
    chain_counts = chain_counts.adopt_value_digest(_compute_value_digest(config))
    return Chain(
        readings=tuple(readings),
        files=(*_merge_by_day(merged[:old_count]), *merged[old_count:]),
        listed_count=len(listed_files),
        intervals=chain.intervals | (intervals if is_finished else {}),
        counts=chain_counts.add_counts(counts, unite_instants(added) if is_finished else ()),
        copy_patterns=chain.copy_patterns,
        trained_cutoffs=add_trained_cutoffs(chain.trained_cutoffs, inputs, cutoffs, times),
    )


def _get_arrival_times(inputs: Inputs) -> dict[str, int]:
    """Return `TrainedFile.arrival_time` by name for the files that are new in the run's join.

    With one label, a row is trained in one run, so the choice among trained records has no effect.
    """
    join = inputs.join
    if not (join and join.events and len(inputs.train.config.label_names) > 1):
        return {}
    return {file.name: join.trained_end_time for file in join.rows.files[join.trained_file_count :]}


def _extend_closed_times(config: DataConfig, file: InputFile, closed: Intervals) -> Intervals:
    """Without `data.time`, each row has the first time of its file, so all close at once."""
    if config.time is None and file.time_range and file.time_range[0] < closed[-1][1]:
        return merge_intervals(closed, [(file.time_range[0], file.time_range[1] + 1)])
    return closed


def list_last_files(chain: Chain) -> tuple[TrainedFile, ...]:
    """Return the entries of the files that the last submission has listed."""
    return chain.files[len(chain.files) - chain.listed_count :]


def get_comparable_counts(chain: Chain, config: DataConfig) -> ChainCounts:
    """Return the counts of `chain`, or none if `config` has another time."""
    steps = list_steps(config, [config.time], False) if config.time in config.derived else []
    time = config.time, [config.derived[step.name] for step in steps if step.name]
    row_filter = describe_row_filter(replace(config, weight=None))
    digest = xxhash.xxh3_64_hexdigest(msgspec.json.encode([row_filter, time]))
    time_digest = xxhash.xxh3_64_hexdigest(msgspec.json.encode(time))
    counts = chain.counts
    if digest != counts.selection_digest and time_digest != counts.time_digest:
        counts = ChainCounts(uncounted_times=unite_instants(chain.files))
    return replace(counts, selection_digest=digest, time_digest=time_digest)


def _compute_value_digest(config: DataConfig) -> str:
    """Return a digest that is equal for two runs of a chain if they hash a row equally."""
    features = get_features(config)
    fields = sorted(
        (field.hash_key, field.boundaries, tuple(field.get_bin_indices()), field.cycle_hour_count)
        for field in features.fields
        if not field.is_looked_up
    )
    rules = {k: v for k, v in features.value_rules.items() if not list_read_lookups(config, [k])}
    description = [features.version, fields, rules]
    return xxhash.xxh3_64_hexdigest(msgspec.json.encode(description, order="sorted"))


def unite_instants(files: Iterable[TrainedFile]) -> Intervals:
    """Return the known instants of the trained rows of `files`."""
    return merge_intervals(*(file.intervals for file in files if file.time_kind == "instant"))


def measure_new_duration(chain: Chain, inputs: Inputs) -> float:
    """Return the closed microseconds of `data.train_range` that the leading head lacks, or 0."""
    config = inputs.train.config
    index = get_leading_index(config)
    closed_times = list_closed_times(config, inputs.estimated_cutoffs)[index]
    unseen_times = subtract_intervals(
        closed_times, chain.intervals.get(config.label_names[index], ())
    )
    times = intersect_intervals(_get_range_times(config), unseen_times)
    return float(sum(end - start for start, end in times))


def describe_file(job: Job, file: InputFile, rows: Sequence[TrainedRows]) -> TrainedFile:
    """Return the entry of a file that `job` has listed."""
    trained_times = merge_intervals(*(part.intervals for part in rows))
    intervals = intersect_intervals(trained_times, get_file_times(job.data, file))
    time_kind = get_comparable_kind(job.data, file)
    is_declared = (
        job.data.time or job.data.train_range or set(job.data.path_templates) & set(job.data.train)
    )
    if (
        job.date
        and not is_declared
        and intervals
        and intervals[-1][1] > parse_instant(str(job.date))
    ):
        time_kind = None  # That day was not over, so a replacement may have only later rows.
    return TrainedFile(
        normpath(file.name), file.size, get_version(file), tuple(rows), time_kind, intervals
    )


def get_version(file: InputFile) -> str:
    """Return what identifies the bytes of `file`, or "" for a local file without a digest."""
    return file.digest or _ETAG_PREFIX.sub("", file.etag)


def get_comparable_kind(config: DataConfig, file: InputFile) -> TimeKind | None:
    """Return None unless the times of `file` are known, and mean the same in another run."""
    is_rank = file.time_kind == "number" and config.time is None
    return file.time_kind if (file.time_range or file.excluded_intervals) and not is_rank else None


def get_file_times(config: DataConfig, file: InputFile) -> Intervals:
    """Return the times that the selected rows of `file` can have."""
    bounds = ALL_TIMES
    if file.time_range and (kind := get_comparable_kind(config, file)):
        lower, upper = file.time_range
        bounds = ((lower, upper + 1 if kind == "instant" else math.nextafter(upper, math.inf)),)
    return subtract_intervals(bounds, file.excluded_intervals)


def _get_range_times(config: DataConfig) -> Intervals:
    return tuple(filter(None, [parse_time_range(config.train_range)]))


def describe_row_filter(config: DataConfig) -> RowFilter | None:
    """Return `data.filter`, and that a derived weight is positive, which can select a day too."""
    if config.weight is not None and config.weight in config.derived:
        name = config.weight.replace('"', '""')
        condition = f'coalesce(TRY_CAST("{name}" AS DOUBLE), 1) > 0'
        config = replace(config, filter=f"({config.filter or 'true'}\n) AND {condition}")
    if config.filter is None:
        return None
    steps = list_steps(config, (), has_filter=True)
    return RowFilter(
        config.filter,
        tuple((step.name, config.derived[step.name]) for step in steps if step.name),
        tuple(item for item in config.column_types.items() if item[0] in steps[-1].input_names),
    )


def compute_split_digest(hashed: DataConfig, selecting: DataConfig, excluded: Intervals) -> str:
    """Return a digest that is equal for two readings of a file if a row has one split hash in both.

    `hashed` has the holdout key. `selecting` and `excluded` decide which rows precede a row.
    """
    features = get_features(hashed)
    if (key := features.holdout_key) is None:
        return ""
    fields = sorted(
        (field.hash_key, field.boundaries, field.is_list)
        for field in features.fields
        if field.hash_key in key.hash_keys
    )
    bounds = [float(bound) for interval in excluded for bound in interval]
    context = key.has_context and (describe_row_filter(replace(selecting, weight=None)), bounds)
    return xxhash.xxh3_64_hexdigest(msgspec.json.encode([key, fields, context]))


def get_held_out_fraction(spec: RunSpec, train: Dataset) -> float:
    """Return a run's `data.holdout_fraction`, or 0 if this release cannot compute its hashes."""
    key = get_features(train.config).holdout_key
    if not (key and spec.set_aside):
        return 0.0
    is_mixed = train.order.is_mixed and not spec.set_aside.is_split_in_file_order
    return 0.0 if is_mixed and key.has_context else train.config.holdout_fraction or 0.0


def merge_files(files: Iterable[TrainedFile]) -> tuple[TrainedFile, ...]:
    """Return one entry for each version of a file, at the position of its last one."""
    merged: dict[tuple[str, str, str], TrainedFile] = {}
    for file in files:
        key = (file.name, file.version, file.expired_pattern)
        earlier = merged.pop(key, None)
        merged[key] = combine_files([earlier, file]) if earlier else file
    return tuple(merged.values())


@lru_cache(maxsize=1024)
def merge_rows(parts: frozenset[TrainedRows]) -> tuple[TrainedRows, ...]:
    """Return the same rows, with the intervals of each reading united."""
    times = defaultdict(list)
    for part in parts:
        for index in part.reading_indices:
            times[index, part.is_certain].append(part.intervals)
    indices = defaultdict(list)
    for (index, is_certain), groups in sorted(times.items()):
        indices[merge_intervals(*groups), is_certain].append(index)
    return tuple(TrainedRows(key[0], tuple(group), key[1]) for key, group in indices.items())


def combine_files(files: Sequence[TrainedFile]) -> TrainedFile:
    """Times that a later run has learned replace unknown ones."""
    known_times = [file.intervals for file in files if file.intervals != ALL_TIMES]
    return replace(
        files[-1],
        rows=merge_rows(frozenset(part for file in files for part in file.rows)),
        intervals=merge_intervals(*known_times) if known_times else ALL_TIMES,
        arrival_time=next((f.arrival_time for f in files if f.arrival_time is not None), None),
    )


def _merge_by_day(files: Iterable[TrainedFile]) -> list[TrainedFile]:
    """Forget the digests, so that the files count as replaced if a job selects them again."""
    days = defaultdict(list)
    for file in files:
        if file.intervals:
            is_number = file.time_kind == "number"
            day = None if is_number else file.intervals[0][0] // MICROSECONDS_PER_DAY
            series = re.split("[0-9]", file.name.rpartition("/")[0], maxsplit=1)[0]
            days[series, file.expired_pattern, file.time_kind, day].append(file)
    return [
        replace(combine_files(group), size=sum(file.size for file in group), version="")
        for group in days.values()
    ]
