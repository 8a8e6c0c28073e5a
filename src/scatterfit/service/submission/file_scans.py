"""Reads all rows that listed files have at some times, also under the filters of a chain."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import TypeVar

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.sql.program import Step, list_input_names, list_steps
from scatterfit.core.input_files import FileRange, FileSource, InputFile, TimeInterval
from scatterfit.core.row_counts import RowCount, RowCounts
from scatterfit.core.rows import DEFAULT_OPTIONS, RowBatch, RowOptions
from scatterfit.data.features.columns import get_columns, get_features, remove_fields
from scatterfit.data.formats.interface import RowRequest
from scatterfit.data.order.intervals import (
    ALL_TIMES,
    Intervals,
    intersect_intervals,
    subtract_intervals,
)
from scatterfit.data.order.times import exclude_times, merge_intervals
from scatterfit.data.reader import RangeReader
from scatterfit.data.sources.reading import map_ahead
from scatterfit.nightly.chain import RowFilter, describe_row_filter
from scatterfit.service.submission.compilation import wait_for_imports

CONCURRENCY = 8
CHAIN_PREFIX = "warm_start_chain_"
"""Of the derived columns that evaluate the filter of another run."""
JOB_PREFIX = "warm_start_job_"
"""Of the job's derived columns that have the name of a stored column of such a filter."""

FileTimes = Mapping[int, Intervals]
"""By file index."""

Result = TypeVar("Result")


def merge_file_times(*groups: FileTimes) -> FileTimes:
    """Return the union for each file that has any times."""
    parts: dict[int, list[TimeInterval]] = defaultdict(list)
    for group in groups:
        for index, times in group.items():
            parts[index] += times
    return {index: merge_intervals(times) for index, times in parts.items() if times}


def intersect_file_times(first: FileTimes, second: FileTimes) -> FileTimes:
    return merge_file_times({i: intersect_intervals(first[i], second.get(i, ())) for i in first})


class FileScanner:
    """Reads `files` without a holdout fraction and without a label cutoff. The methods block."""

    def __init__(
        self, files: Sequence[InputFile], source: FileSource, options: RowOptions = DEFAULT_OPTIONS
    ) -> None:
        self._files = files
        self._source = source
        self._options = options

    def inspect_config(self, config: DataConfig) -> DataConfig:
        """Return `config` with the feature spec that a sample of the files gives."""
        wait_for_imports()
        from scatterfit.data.sampling.features import inspect_features
        from scatterfit.data.sampling.sampler import Sampler

        uninspected = replace(config, features=None, holdout_fraction=None, label_cutoff=None)
        base = config if config.features else None
        sampler = Sampler(self._files, self._source)
        return inspect_features(sampler, uninspected, self._options, base)[0]

    def inspect_types(self, config: DataConfig) -> DataConfig:
        """Add the types of new expressions to the feature spec of `config`. No hash changes."""
        typed = get_features(self.inspect_config(config))
        features = replace(
            get_features(config),
            column_types=typed.column_types,
            expression_types=typed.expression_types,
        )
        return replace(config, features=features)

    def count_hours(
        self, times: FileTimes, config: DataConfig, has_values: bool = False
    ) -> dict[int, dict[int, RowCount]]:
        """Return the counts by file index and hour. The value checksums need `has_values`."""
        config = config if has_values else _remove_unneeded_fields(config)
        return {index: counts.hours for index, counts in self.count_rows(times, config).items()}

    def count_rows(
        self, times: FileTimes, config: DataConfig, has_times: bool = True
    ) -> dict[int, RowCounts]:
        """Return the counts and samples by file index. Without `has_times`, all are of hour 0."""

        def count_batches(batches: Iterator[RowBatch]) -> RowCounts:
            from scatterfit.data.profile.row_counts import (
                ROW_COUNTS,
                count_rows,
                count_untimed_rows,
            )

            count_batch = count_rows if has_times else count_untimed_rows
            return ROW_COUNTS.merge_values([count_batch(b, get_features(config)) for b in batches])

        return self.reduce_files(times, config, count_batches, has_values=True)

    def reduce_files(
        self,
        times: FileTimes,
        config: DataConfig,
        reduce_batches: Callable[[Iterator[RowBatch]], Result],
        has_values: bool = False,
    ) -> dict[int, Result]:
        """Apply `reduce_batches` to the rows of each file whose bounds overlap with its `times`."""
        config = replace(config, holdout_fraction=None, label_cutoff=None)
        config = config if has_values else _remove_unneeded_fields(config)
        files = {}
        for index, intervals in times.items():
            if file := exclude_times(self._files[index], subtract_intervals(ALL_TIMES, intervals)):
                files[index] = file

        def reduce_file(file: InputFile) -> Result:
            columns = get_columns(config, self._options)._replace(has_times=True)
            reader = RangeReader([file], RowRequest(config, columns), self._source)
            cursor = reader.open_cursor(FileRange(0, 0, file.size))
            return reduce_batches(cursor.read_rows(0, file.size))

        if files:
            wait_for_imports()
        return dict(zip(files, map_ahead(reduce_file, [*files.values()], CONCURRENCY), strict=True))


def _remove_unneeded_fields(config: DataConfig) -> DataConfig:
    """The tasks have not counted a row with a malformed feature. Criteo text has no names."""
    needs_fields = config.max_skipped_row_count or not config.has_column_names
    return config if needs_fields else remove_fields(config)


def replace_filter(config: DataConfig, row_filter: RowFilter | None) -> DataConfig:
    """Return `config` with the filter of another run, unless `is_filter_shadowed`."""
    if row_filter is None:
        return replace(config, filter=None)
    if _has_derived_columns(config, row_filter):
        return replace(config, filter=row_filter.condition)
    derived = _prefix_steps(row_filter, CHAIN_PREFIX)
    condition = derived.pop(CHAIN_PREFIX)
    types = dict(row_filter.column_types) | config.column_types
    return replace(config, filter=condition, derived=derived | config.derived, column_types=types)


def is_filter_shadowed(config: DataConfig, row_filter: RowFilter | None) -> bool:
    """Return whether a derived column of `config` hides a stored one that `row_filter` reads."""
    if row_filter is None or _has_derived_columns(config, row_filter):
        return False
    return bool(_list_shadowing_columns(config, [row_filter]))


def _has_derived_columns(config: DataConfig, row_filter: RowFilter) -> bool:
    """Return whether the condition of `row_filter` has the same meaning in `config`."""
    config = replace(config, filter=row_filter.condition, weight=None)
    return describe_row_filter(config) == row_filter


def _list_shadowing_columns(config: DataConfig, filters: Sequence[RowFilter]) -> set[str]:
    steps = (step for f in filters for step in list_steps(_create_config(f), (), has_filter=True))
    stored_names = set(map(str.casefold, list_input_names(steps)))
    return {name for name in config.derived if name.casefold() in stored_names}


def mark_rows(config: DataConfig, filters: Sequence[RowFilter]) -> DataConfig:
    """Give a row the weight 2 if one of `filters` keeps it, and otherwise 1."""
    from scatterfit.config.sql.syntax import MAX_EXPRESSION_LENGTH

    config = _rename_shadowing_columns(config, filters)
    derived: dict[str, str] = {}
    types = config.column_types
    union = "false"
    for index, row_filter in enumerate(filters):
        prefix = f"{CHAIN_PREFIX}{index}_"
        derived |= _prefix_steps(row_filter, prefix)
        types = dict(row_filter.column_types) | types
        # Each derived column is a query of its own, so conditions share one while they fit.
        if len(union + derived[prefix]) < MAX_EXPRESSION_LENGTH // 2:
            union += f" OR ({derived.pop(prefix)}\n)"
        else:
            derived[f"_{prefix}"] = f"{union} OR {prefix}"
            union = f"_{prefix}"
    derived[CHAIN_PREFIX] = f"CASE WHEN {union} THEN 2 ELSE 1 END"
    derived |= config.derived
    return replace(config, derived=derived, weight=CHAIN_PREFIX, column_types=types, features=None)


def _rename_shadowing_columns(config: DataConfig, filters: Sequence[RowFilter]) -> DataConfig:
    """Rename the derived columns of `config` that would hide a stored column from `filters`."""
    if not (names := _list_shadowing_columns(config, filters)):
        return config

    def rename_column(name: str) -> str:
        return JOB_PREFIX + name if name in names else name

    expressions = {}
    for step in list_steps(config, config.derived, has_filter=True):
        renamed = step._replace(derived_names=tuple(names.intersection(step.derived_names)))
        expressions[step.name] = _prefix_derived_names(renamed, config, JOB_PREFIX)
    labels = tuple(map(rename_column, config.label_names))
    return replace(
        config,
        filter=expressions.get(None),
        derived={rename_column(name): expressions[name] for name in config.derived},
        time=config.time and rename_column(config.time),
        label=labels[0] if isinstance(config.label, str) else labels,
        numeric=config.numeric and tuple(map(rename_column, config.numeric)),
        categorical=config.categorical and tuple(map(rename_column, config.categorical)),
        vectors=tuple(map(rename_column, config.vectors)),
    )


def _create_config(row_filter: RowFilter) -> DataConfig:
    return DataConfig(train=(), filter=row_filter.condition, derived=dict(row_filter.derived))


def _prefix_steps(row_filter: RowFilter, prefix: str) -> dict[str, str]:
    """Return the derived columns of `row_filter`, and its condition under the name `prefix`."""
    config = _create_config(row_filter)
    return {
        prefix + (step.name or ""): _prefix_derived_names(step, config, prefix)
        for step in list_steps(config, (), has_filter=True)
    }


def _prefix_derived_names(step: Step, config: DataConfig, prefix: str) -> str:
    """The job may define the same names differently, such as with another date."""
    from scatterfit.config.sql.trees import format_tree, iterate_nodes, parse_tree

    text = config.derived[step.name] if step.name else str(config.filter)
    names = {name.casefold() for name in step.derived_names if name}
    if not names:
        return text
    root = parse_tree(text)
    for node in iterate_nodes(root):
        if node["class"] == "COLUMN_REF" and ".".join(node["column_names"]).casefold() in names:
            node["column_names"][0] = prefix + node["column_names"][0]
    return format_tree(root)
