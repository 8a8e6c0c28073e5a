"""Applies a `PermutationPlan` to hashed rows."""

import dataclasses
from collections.abc import Iterator, Mapping
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig
from scatterfit.config.features import FeatureSpec, Field
from scatterfit.core.rows import RowBatch, RowOptions
from scatterfit.data.arrow.lists import flatten_lists
from scatterfit.data.batches import concatenate_batches, select_rows
from scatterfit.data.features.columns import ExpressionError, get_columns, get_features, keep_fields
from scatterfit.data.features.lists import HashLists, interleave_lists
from scatterfit.data.formats.tables import TableConverter
from scatterfit.kernels.arrays import Floats
from scatterfit.models.serving.serving_input import prepare_config
from scatterfit.service.experiments.permutation_plans import DONOR_PREFIX, PermutationPlan
from scatterfit.service.experiments.recorded_inputs import Indices, InputColumns, RecordedInputs

BLOCK_VALUE_COUNT = 1 << 20
"""About the values of one batch of permuted rows, which bounds each thread's memory."""


class FieldValues(NamedTuple):
    """Everything that a model reads of one field."""

    hashes: NDArray[np.uint32] | pa.LargeListArray
    numbers: Floats | None = None
    """The field's part of `RowBatch.numeric_values` or `RowBatch.vector_values`."""

    def take_rows(self, rows: Indices) -> "FieldValues":
        numbers = None if self.numbers is None else self.numbers[rows]
        return FieldValues(self.hashes.take(rows), numbers)


class RowPermuter:
    """Yields `rows` with one field or lookup permuted. Thread-safe."""

    def __init__(
        self,
        config: DataConfig,
        options: RowOptions,
        rows: RowBatch,
        inputs: RecordedInputs,
        donors: Indices,
    ) -> None:
        """Row `i` gets the values of row `donors[i]`."""
        self._config = prepare_config(config)
        self._features = get_features(self._config)
        self._options = options
        self._rows = rows
        self._inputs = inputs
        self._donors = donors
        self._block_row_count = max(1, BLOCK_VALUE_COUNT * 4 * rows.row_count // rows.size)
        starts = range(0, rows.row_count, self._block_row_count)
        self._blocks = [select_rows(rows, slice(i, i + self._block_row_count)) for i in starts]

    def iterate_batches(self, plan: PermutationPlan) -> Iterator[RowBatch]:
        copied = {
            field: _get_values(self._rows, self._features, field) for field in plan.copied_fields
        }
        for index, block in enumerate(self._blocks):
            start = index * self._block_row_count
            donors = self._donors[start : start + block.row_count]
            values = {field: column.take_rows(donors) for field, column in copied.items()}
            if plan.recomputed_fields:
                values |= self._recompute_fields(plan, block, donors)
            yield _replace_values(block, self._features, values)

    def _recompute_fields(
        self, plan: PermutationPlan, block: RowBatch, donors: Indices
    ) -> dict[Field, FieldValues]:
        assert block.input_indices is not None
        assert self._rows.input_indices is not None
        # The converter gets finished columns, and hashes them as those of a frame to predict.
        config = keep_fields(self._config, plan.recomputed_fields, list(plan.column_names))
        config = replace(config, derived={}, lookups={}, time=None)
        columns = get_columns(config, self._options)
        names = list(plan.column_names)
        converter = TableConverter(names, f"{plan.name!r} permuted", config, columns, False)
        batches: list[RowBatch] = []
        pair_indices = []
        for indices, own, donor in self._inputs.iterate_pairs(
            block.input_indices, plan.own_names, self._rows.input_indices[donors], plan.donor_names
        ):
            pair_indices.append(indices)
            for arrays in self._evaluate_steps(plan, own, donor):
                table = {name: arrays[source] for name, source in plan.column_names.items()}
                batches += converter.convert_batches([pa.record_batch(table)], 0, 0)
        rows = concatenate_batches(batches)
        if len(pair_indices) > 1:
            rows = select_rows(rows, np.argsort(np.concatenate(pair_indices)))
        return {
            field: _get_values(rows, columns.features, field) for field in plan.recomputed_fields
        }

    def _evaluate_steps(
        self, plan: PermutationPlan, own: InputColumns, donor: InputColumns
    ) -> list[dict[str, pa.Array]]:
        """Return the inputs and the derived columns of consecutive parts of the rows."""
        arrays = {name: own.rows[name] for name in plan.own_names}
        arrays |= {DONOR_PREFIX + name: donor.rows[name] for name in plan.donor_names}
        if not plan.steps:
            return [arrays]
        from scatterfit.data.expressions.evaluation import Evaluator  # Loads DuckDB.

        origins = {**own.origins, **{DONOR_PREFIX + k: v for k, v in donor.origins.items()}}
        features = replace(self._features, expression_types=plan.expression_types)
        evaluator = Evaluator(plan.steps, features, f"{plan.name!r} permuted", origins, ())
        rows = range(len(donor.rows))
        try:
            return [part.arrays for part in evaluator.evaluate_rows(arrays, rows)]
        except ExpressionError:
            # Values of two rows can be outside a function's domain, as in `sqrt(end - start)`.
            steps = [
                step._replace(
                    expression=step.expression._replace(sql=f"TRY({step.expression.sql})")
                )
                for step in plan.steps
            ]
            evaluator = dataclasses.replace(evaluator, steps=steps)
            return [part.arrays for part in evaluator.evaluate_rows(arrays, rows)]


def _get_values(batch: RowBatch, features: FeatureSpec, field: Field) -> FieldValues:
    if field.is_list:
        return FieldValues(_get_lists(batch, features.list_fields.index(field)))
    index = features.scalar_fields.index(field)
    numbers = None
    if field.kind == "numeric" and batch.numeric_values is not None:
        numbers = batch.numeric_values[:, index]
    elif field.kind == "vector" and batch.vector_values is not None:
        numbers = batch.vector_values[:, dict(features.list_vector_columns())[field]]
    return FieldValues(np.ascontiguousarray(batch.hashes[:, index]), numbers)


def _get_lists(batch: RowBatch, list_index: int) -> pa.LargeListArray:
    assert batch.list_lengths is not None
    offsets = np.append(0, np.cumsum(batch.list_lengths, dtype=np.int64))
    lists = pa.LargeListArray.from_arrays(offsets, batch.list_hashes)
    return lists.take(np.arange(list_index, len(lists), batch.list_lengths.shape[1]))


def _replace_values(
    batch: RowBatch, features: FeatureSpec, values: Mapping[Field, FieldValues]
) -> RowBatch:
    """Return a copy of `batch`, whose arrays other threads read."""
    hashes = batch.hashes.copy()
    numbers, vectors = (
        None if array is None else array.copy()
        for array in (batch.numeric_values, batch.vector_values)
    )
    for index, field in enumerate(features.scalar_fields):
        if (replaced := values.get(field)) is None:
            continue
        hashes[:, index] = replaced.hashes
        if field.kind == "numeric" and numbers is not None:
            numbers[:, index] = replaced.numbers
        elif field.kind == "vector" and vectors is not None:
            vectors[:, dict(features.list_vector_columns())[field]] = replaced.numbers
    batch = dataclasses.replace(batch, hashes=hashes, numeric_values=numbers, vector_values=vectors)
    if not any(field.is_list for field in values):
        return batch
    lists = []
    for index, field in enumerate(features.list_fields):
        array = values[field].hashes if field in values else _get_lists(batch, index)
        offsets, elements = flatten_lists(array)
        lists.append(HashLists(offsets, np.array(elements, np.uint32)))
    list_lengths, list_hashes = interleave_lists(lists)
    return dataclasses.replace(batch, list_lengths=list_lengths, list_hashes=list_hashes)
