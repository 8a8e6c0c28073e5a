"""The entry point of inspection. Importing this module loads neither NumPy nor Numba."""

from collections.abc import Callable, Iterable, Sequence
from typing import TYPE_CHECKING

import msgspec

from scatterfit.config.data import DataConfig
from scatterfit.core.input_files import InputFile, InputStorage
from scatterfit.core.rows import DEFAULT_OPTIONS, InputSummary, RowOptions
from scatterfit.data.dataset import Dataset, create_empty_input_error
from scatterfit.data.features.columns import get_columns
from scatterfit.data.files.caching import CachingSource
from scatterfit.data.files.rereading import RecordingSource, retry_damaged_reads
from scatterfit.data.malformed_rows import check_skipped_row_count
from scatterfit.data.row_order import FILE_ORDER, OrderRequest, RowOrder
from scatterfit.data.schema import Schema

if TYPE_CHECKING:
    from scatterfit.data.inspection.copies import RowSample

SMALL_INPUT_SIZE = 64 << 20
"""Up to this uncompressed size, an input is counted exactly and split by row index."""
MAX_DIRECT_ROW_GROUP_SIZE = 20 << 20
"""A Parquet file with a row group of more parsed bytes is staged, because every shard that needs
some rows of a row group would download and decode all of it."""


def inspect_files(
    files: Sequence[InputFile],
    config: DataConfig,
    storage: InputStorage,
    options: RowOptions = DEFAULT_OPTIONS,
    order: RowOrder | OrderRequest = FILE_ORDER,
    observe_samples: "Callable[[Iterable[RowSample]], object]" = lambda samples: None,
    base: DataConfig | None = None,
) -> Dataset:
    """Describe `files`, reading all of a small input, and the headers and a sample of a large one.

    Raises `InvalidInputError` if there is no row, if a file lacks a column, or if more of the
    rows that it reads are malformed than the job tolerates. `observe_samples` receives the
    fingerprints of those rows. Unless `config` has a feature spec, the result's `config` has one
    that follows from those rows and from `base`, the table of the warm-start base.
    """
    from scatterfit.data.inspection.counts import Inspection
    from scatterfit.data.inspection.features import inspect_features
    from scatterfit.data.inspection.order_choice import OrderChoice, choose_order

    def inspect_rows(source: RecordingSource) -> tuple[Inspection, OrderChoice]:
        # Finding lists or choosing bins makes inspection parse the same bytes again.
        cache = CachingSource(source, SMALL_INPUT_SIZE)

        def create_inspection(config: DataConfig) -> Inspection:
            columns = get_columns(config, options)._replace(has_segment_names=True)
            return Inspection(files, config, columns, cache, SMALL_INPUT_SIZE)

        inspection, counts = inspect_features(create_inspection, config, base)
        if isinstance(order, OrderRequest):
            choice = choose_order(inspection, counts, order)
        else:
            choice = OrderChoice(order, range(len(files)), counts)
        if counts.skipped_row_count or choice.counts.skipped_row_count:
            source.confirm_reads()
        return inspection, choice

    may_skip_rows = config.max_skipped_row_count > 0
    inspection, choice = retry_damaged_reads(inspect_rows, storage, may_skip_rows)
    config = inspection.config
    columns = inspection.columns
    counts = choice.counts
    files = [files[index] for index in choice.file_indices]
    schemas = [inspection.schemas[index] for index in choice.file_indices]
    if inspection.is_exact:
        check_skipped_row_count(counts.skipped_row_count, config)
    if not counts.row_count:
        raise create_empty_input_error(files, config, is_sampled=not inspection.is_exact)
    observe_samples(sample for _, sample in sorted(inspection.row_samples.items()))
    mean_list_value_count = counts.list_value_count / counts.row_count
    parsed_row_size = columns.record_size + 4 * mean_list_value_count

    def is_staged(schema: Schema) -> bool:
        row_group_size = max(schema.row_group_sizes, default=0) * parsed_row_size
        max_size = 0 if choice.order.is_mixed else MAX_DIRECT_ROW_GROUP_SIZE
        is_sequential = schema.is_compressed or row_group_size > max_size
        # Positions in staged parts count kept rows, so shards and rounds get equal shares.
        is_selective = config.filter is not None and counts.excluded_row_count > counts.row_count
        needs_row_indices = inspection.is_exact or is_selective or choice.order.interleaves_labels
        return needs_row_indices or is_sequential

    indices = {schema: index for index, schema in enumerate(dict.fromkeys(schemas))}
    return Dataset(
        files=tuple(files),
        config=msgspec.structs.replace(config, train=(), holdout=()),
        options=options,
        schemas=tuple(indices),
        schema_indices=tuple(indices[schema] for schema in schemas),
        summary=InputSummary(
            field_count=columns.field_count,
            numeric_count=columns.numeric_count,
            row_count=counts.row_count,
            positive_rate=counts.positive_rate,
            list_count=columns.list_count,
            mean_list_value_count=mean_list_value_count,
            mean_weight=counts.weight_sum / counts.row_count,
            **inspection.profile_weights()._asdict(),
        ),
        staged_file_indices=tuple(
            index for index, schema in enumerate(schemas) if files[index].size and is_staged(schema)
        ),
        row_size=max(1, counts.text_size // counts.row_count),
        is_exact=inspection.is_exact,
        order=choice.order,
    )
