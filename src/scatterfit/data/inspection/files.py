"""The entry point of inspection."""

import dataclasses
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import FileSource, InputFile
from scatterfit.core.rows import DEFAULT_OPTIONS, RowBatch, RowOptions
from scatterfit.data.batches import collect_batches, count_dropped_rows, select_rows
from scatterfit.data.dataset import Dataset, create_empty_input_error
from scatterfit.data.features.columns import get_columns
from scatterfit.data.inspection.order_choice import choose_order
from scatterfit.data.inspection.weights import check_weights
from scatterfit.data.malformed_rows import check_skipped_row_count
from scatterfit.data.row_sampling import draw_row_indices
from scatterfit.data.sampling.features import inspect_features
from scatterfit.data.sampling.sample_scales import RowSample, exclude_probes
from scatterfit.data.sampling.sampler import Sampler
from scatterfit.data.sampling.summary import measure_skew, summarize_samples

SKEW_ROW_COUNT = 50_000


class Inspection(NamedTuple):
    """What inspection has found and read."""

    dataset: Dataset
    rows: RowBatch
    """All rows of a small input, or a sample."""
    samples: list[RowSample]
    """The same rows, by their position."""
    sampler: Sampler


def inspect_files(
    files: Sequence[InputFile],
    config: DataConfig,
    source: FileSource,
    options: RowOptions = DEFAULT_OPTIONS,
    order_seed: int | None = None,
    base: DataConfig | None = None,
    effort: float = 1,
) -> tuple[Dataset, RowBatch]:
    """Describe `files`, and return the rows that were read: all of a small input, or a sample.

    Raises `InvalidInputError` if there is no row, if a file that it opens lacks a column, or if
    more rows are malformed than the job tolerates. Unless `config` has a feature spec, the result
    has one that follows from those rows and from `base`, the table of the warm-start base.
    Without `order_seed`, the order is file order.
    """
    return inspect_samples(Sampler(files, source, effort), config, options, order_seed, base)[:2]


def inspect_samples(
    sampler: Sampler,
    config: DataConfig,
    options: RowOptions,
    order_seed: int | None,
    base: DataConfig | None,
) -> Inspection:
    """Like `inspect_files`, for a caller that reads more rows from `sampler`."""
    inspection = _inspect_once(sampler, config, options, order_seed, base)
    order = inspection.dataset.order
    if sampler.is_reduced and config.shuffle is not False and (order.is_mixed or order.reason):
        sampler.require_all_draws()  # Few samples can only confirm that the rows are unsorted.
        return _inspect_once(sampler, config, options, order_seed, base)
    return inspection


def _inspect_once(
    sampler: Sampler,
    config: DataConfig,
    options: RowOptions,
    order_seed: int | None,
    base: DataConfig | None,
) -> Inspection:
    files = sampler.files
    config, samples = inspect_features(sampler, config, options, base)
    if config.row_id and order_seed is not None:  # A holdout may keep its duplicates.
        samples = list(map(_drop_duplicates, samples))
    columns = get_columns(config, options)
    rows = collect_batches([sample.rows for sample in exclude_probes(samples)], columns)
    check_skipped_row_count(rows.skipped_row_count, config)
    if not rows.row_count:
        raise create_empty_input_error(files, config)
    dataset = Dataset(
        files=tuple(files),
        config=config,
        options=options,
        summary=summarize_samples(samples, columns),
        is_exact=sampler.is_exact,
        is_resident=sampler.is_exact,
        layout=sampler.layout,
        file_scales=sampler.file_scales,
    )
    if order_seed is not None or columns.list_count:  # The lists of a holdout may be longer.
        skew = measure_skew(select_rows(rows, draw_row_indices(rows.row_count, SKEW_ROW_COUNT)))
        dataset = replace(dataset, skew=skew)
    if order_seed is not None:
        check_weights(dataset, rows)
        dataset = choose_order(dataset, samples, order_seed, sampler.source)
    dataset = replace(dataset, config=replace(config, train=(), holdout=()))
    return Inspection(dataset, rows, samples, sampler)


def _drop_duplicates(sample: RowSample) -> RowSample:
    """Keep the first record of each `data.row_id`, as the join will do after sampling.

    The copies of a retried record would count toward the positive rate, and look like sorted rows.
    """
    rows = sample.rows
    if rows.row_keys is None:
        return sample
    keys = rows.row_keys[:, 0]
    is_kept = keys == 0  # A record without an id is a row of its own.
    is_kept[np.unique(keys, return_index=True)[1]] = True
    if is_kept.all():
        return sample
    kept = count_dropped_rows(select_rows(rows, is_kept), rows)
    excluded_row_count = rows.excluded_row_count + rows.row_count - kept.row_count
    return sample._replace(rows=dataclasses.replace(kept, excluded_row_count=excluded_row_count))
