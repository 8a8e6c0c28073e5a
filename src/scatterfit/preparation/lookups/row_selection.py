"""Selects the rows whose looked-up columns a run uses, from their logged columns alone.

A superset is harmless. So the selection calls the samplers of training, and selects all rows
wherever those would depend on anything but a row's position, labels, weight and logged fields.
"""

import dataclasses
from collections.abc import Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, NamedTuple

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.model import ResolvedTraining
from scatterfit.core.input_files import FileSource
from scatterfit.core.negative_sampling import has_negative_sampling
from scatterfit.core.rows import InputSummary, RowBatch
from scatterfit.core.set_aside import SetAsidePlan
from scatterfit.data.dataset import Dataset
from scatterfit.data.features.columns import get_columns, get_features, keep_fields
from scatterfit.data.formats.interface import RowRequest
from scatterfit.data.reader import RangeReader
from scatterfit.preparation.lookups.blocks import BlockPlan
from scatterfit.preparation.lookups.reading import (
    create_table_reader,
    iterate_table_rows,
    name_lookup,
)
from scatterfit.preparation.lookups.row_keys import (
    isolate_keys,
    list_placeholder_names,
    request_keys,
)
from scatterfit.preparation.lookups.spec import LookupInput, can_sample_rows

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray


class Selection(NamedTuple):
    """How the exchange reads one dataset."""

    request: RowRequest
    summary: InputSummary | None = None
    """For the samplers, with the field indices of `request`. None selects all rows."""


def create_selection(
    dataset: Dataset, tables: Mapping[str, LookupInput], is_sampled: bool
) -> Selection:
    """`tables` are the exchanged ones."""
    config = dataset.config
    if not is_sampled:
        config = isolate_keys(config, tables)
        return Selection(request_keys(RowRequest(config, get_columns(config)), tables))
    features = get_features(config)
    summary = dataset.summary
    model = summary.rate_model
    rate_fields = [features.scalar_fields[field.index] for field in model.fields] if model else []
    hashes_features = bool(config.holdout_fraction and not config.row_id)
    fields = [
        field
        for field in features.fields
        if field in rate_fields or (hashes_features and not field.is_looked_up)
    ]
    if model:
        pairs = zip(model.fields, rate_fields, strict=True)
        moved = tuple(replace(rates, index=fields.index(field)) for rates, field in pairs)
        summary = replace(summary, rate_model=replace(model, fields=moved))
    if dataset.label_counting is not None:
        # A restart changes the further heads' positive rates. With this one, they keep the most.
        heads = (replace(head, positive_rate=0.5) for head in summary.heads[1:])
        summary = replace(summary, heads=(*summary.heads[:1], *heads))
    config = keep_fields(config, fields, list_placeholder_names(tables))
    columns = get_columns(config, dataset.options)._replace(
        has_positions=True, has_row_keys=bool(config.holdout_fraction and config.row_id)
    )
    request = RowRequest(config, columns, is_sampled=True, accepts_hash_columns=True)
    return Selection(request_keys(request, tables), summary)


def create_selections(
    datasets: Sequence[Dataset], tables: Mapping[str, LookupInput], training: ResolvedTraining
) -> list[Selection]:
    """The first of `datasets` is trained on, and all rows of any other are evaluated."""
    train = datasets[0]
    is_sampled = has_negative_sampling(training, train.summary) and can_sample_rows(train, tables)
    return [create_selection(d, tables, is_sampled and d is train) for d in datasets]


def iterate_source_rows(
    datasets: Sequence[Dataset],
    selections: Sequence[Selection],
    tables: Mapping[str, LookupInput],
    plan: BlockPlan,
    source_index: int,
    source_count: int,
    source: FileSource,
) -> Iterator[RowBatch]:
    """Yield a source's share of each table, and then of each dataset."""
    for name, table in tables.items():
        reader = create_table_reader(table.config, table.files, source, table.layout)
        ranges = table.list_ranges(source_index, source_count)
        with name_lookup(name):
            yield from iterate_table_rows(name, reader, table.files, ranges)
    for index, (dataset, selection) in enumerate(zip(datasets, selections, strict=True)):
        parts = plan.list_ranges(source_index, index)
        # With the layout's own share of the columns, small files would be downloaded whole.
        layout = replace(dataset.layout, read_fraction=get_key_fraction(tables, dataset))
        reader = RangeReader(dataset.files, selection.request, source, layout)
        readers = reader.iterate_ranges([file_range for _, file_range in parts], {})
        for (origin, _), batches in zip(parts, readers, strict=True):
            yield from (dataclasses.replace(batch, observations=(origin,)) for batch in batches)


def get_key_fraction(tables: Mapping[str, LookupInput], dataset: Dataset) -> float:
    """Return the share of the stored bytes of `dataset` that the exchange reads."""
    demand = next(iter(tables.values())).demand
    return demand.key_layout.read_fraction if demand else dataset.layout.read_fraction


class RowSelector:
    """Selects among the training rows that a `Selection` with a summary yields."""

    def __init__(
        self, selection: Selection, training: ResolvedTraining, plan: SetAsidePlan | None
    ) -> None:
        from scatterfit.data.negatives.sampler import NegativeSampler  # Loads Numba.

        assert selection.summary is not None
        self._config: DataConfig = selection.request.config
        self._plan = plan
        epoch_indices = range(training.epoch_count)
        self._samplers = [NegativeSampler(training, selection.summary, i) for i in epoch_indices]

    def select_keys(self, batch: RowBatch) -> "NDArray[np.int64]":
        """Return the `lookup_keys` of the rows that are trained on, set aside or held out."""
        import numpy as np

        from scatterfit.data.holdout.split import select_held_out
        from scatterfit.data.holdout.training_sample import HeadSampler

        keys = batch.lookup_keys
        assert keys is not None
        # The samplers return rows, which this column identifies. It is cheaper to copy.
        indexed = dataclasses.replace(batch, lookup_keys=np.arange(batch.row_count))
        samples: list[RowBatch | None] = [s.sample_batch(indexed) for s in self._samplers]
        for label_index in range(len(self._config.label_names) if self._plan else 0):
            assert self._plan is not None
            sampler = HeadSampler(self._plan, label_index, 0, 0)
            sampler.add_rows(indexed)
            samples.append(sampler.get_sample().rows)
        is_selected = np.zeros(batch.row_count, np.bool_)
        for rows in filter(None, samples):
            is_selected[rows.lookup_keys] = True
        if fraction := self._config.holdout_fraction:
            is_selected |= select_held_out(batch, fraction)
            if batch.row_keys is not None:  # A row without an id is split by all its features.
                is_selected |= batch.row_keys[:, 0] == 0
        return keys.compress(is_selected, axis=0)
