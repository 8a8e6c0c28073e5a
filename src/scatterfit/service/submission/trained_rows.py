"""Estimates how many of a job's rows are among those that a chain's record describes."""

from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from functools import cached_property
from typing import TYPE_CHECKING

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.sql.program import Step, list_steps
from scatterfit.core.buffers import Buffer
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.core.rows import RowBatch, RowOptions
from scatterfit.data.order.intervals import ALL_TIMES, select_times
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.nightly.chain import Chain, RowFilter, TrainedRows, describe_row_filter
from scatterfit.nightly.chain_matching import FileMatch
from scatterfit.service.submission.compilation import wait_for_imports

if TYPE_CHECKING:
    from scatterfit.data.sampling.sample_scales import RowSample

CHAIN_PREFIX = "warm_start_chain_"
"""Of the derived columns that evaluate the chain's filters."""


class TrainedRowMeter:
    """Samples `files` if filters or times select the trained rows, and otherwise counts bytes."""

    def __init__(
        self, chain: Chain, config: DataConfig, files: Sequence[InputFile], source: FileSource
    ) -> None:
        self._chain = chain
        self._row_filter = describe_row_filter(config)
        self._config = replace(config, filter=self._row_filter and self._row_filter.condition)
        self._files = files
        self._source = source

    def measure_shares(
        self, matches: Mapping[int, FileMatch], must_sample: bool = False
    ) -> dict[int, float]:
        """Return each file's trained rows as a share of the input. Unsampled files are absent."""
        has_conditions = self._config.filter or self._config.time
        filters = self._list_filters(part for match in matches.values() for part in match.rows)
        if matches and (must_sample or has_conditions or filters):
            # If a file lacks a column of the chain's filters, all its rows count.
            with suppress(InvalidInputError, InvalidJobError):
                return self._sample_shares(matches)
        size = sum(file.size for file in self._files)
        return {i: match.share * self._files[i].size / size for i, match in matches.items()}

    @cached_property
    def _samples(self) -> "list[RowSample]":
        return _sample_rows(self._config, self._files, self._source)

    def _sample_shares(self, matches: Mapping[int, FileMatch]) -> dict[int, float]:
        total_count = sum(sample.scale * sample.rows.row_count for sample in self._samples)
        samples = [s for s in self._samples if s.file_index in matches and s.rows.row_count]
        indices = sorted({sample.file_index for sample in samples})
        filters = self._list_filters(part for index in indices for part in matches[index].rows)
        prefixes = _PrefixSource([(self._files[i], matches[i]) for i in indices], self._source)
        if filters or prefixes.files != [self._files[index] for index in indices]:
            samples = [
                sample._replace(file_index=indices[sample.file_index])
                for sample in _sample_rows(
                    _mark_rows(self._config, filters), prefixes.files, prefixes
                )
            ]
        shares = dict.fromkeys(indices, 0.0)
        for sample in samples:
            count = self._count_trained_rows(sample.rows, matches[sample.file_index])
            shares[sample.file_index] += sample.scale * count / total_count
        return shares

    def _count_trained_rows(self, rows: RowBatch, match: FileMatch) -> int:
        is_trained = select_times(rows, ())
        for part in match.rows:
            is_selected = select_times(rows, part.intervals if self._config.time else ALL_TIMES)
            filters = {self._chain.readings[index].row_filter for index in part.reading_indices}
            if rows.weights is not None and filters.isdisjoint({None, self._row_filter}):
                is_selected &= rows.weights > 1
            is_trained |= is_selected
        return int(is_trained.sum())

    def _list_filters(self, parts: Iterable[TrainedRows]) -> list[RowFilter]:
        """Return the filters of `parts` that may drop a row of the job."""
        indices = sorted(set().union(*(part.reading_indices for part in parts)))
        filters = dict.fromkeys(self._chain.readings[index].row_filter for index in indices)
        return [other for other in filters if other and other != self._row_filter]


class _PrefixSource:
    """A `FileSource` for `files`, which lack what was appended since the chain has read them."""

    def __init__(self, matches: Sequence[tuple[InputFile, FileMatch]], source: FileSource) -> None:
        self._source = source
        self._whole_files = {file.name: file for file, _ in matches}
        self.files = [
            file if match.is_rewritten else replace(file, size=round(file.size * match.share))
            for file, match in matches
        ]

    def read_file(self, file: InputFile, start: int, end: int) -> Buffer:
        return self._source.read_file(self._whole_files[file.name], start, end)


def _sample_rows(
    config: DataConfig, files: Sequence[InputFile], source: FileSource
) -> "list[RowSample]":
    wait_for_imports()
    from scatterfit.data.features.columns import get_columns
    from scatterfit.data.formats.interface import RowRequest
    from scatterfit.data.sampling.features import inspect_features
    from scatterfit.data.sampling.sampler import Sampler

    sampler = Sampler(files, source)
    config, samples = inspect_features(sampler, config, RowOptions(), None)
    if config.time is None:
        return samples
    return sampler.read_samples(RowRequest(config, get_columns(config)._replace(has_times=True)))


def _mark_rows(config: DataConfig, filters: Sequence[RowFilter]) -> DataConfig:
    """Give a row the weight 2 if one of `filters` keeps it, and otherwise 1."""
    from scatterfit.config.sql.syntax import MAX_EXPRESSION_LENGTH

    derived = {}
    types = config.column_types
    union = "false"
    for index, row_filter in enumerate(filters):
        prefix = f"{CHAIN_PREFIX}{index}_"
        other = DataConfig(train=(), filter=row_filter.condition, derived=dict(row_filter.derived))
        for step in list_steps(other, (), has_filter=True):
            derived[prefix + (step.name or "")] = _prefix_derived_names(step, other, prefix)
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
