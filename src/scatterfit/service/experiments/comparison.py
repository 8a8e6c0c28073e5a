"""`compare`: two exports' metrics on the same rows, and their paired differences."""

import datetime
from collections.abc import Callable, Iterator, Mapping, Sequence

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from scatterfit.config.data import Quoting
from scatterfit.config.lookups import list_read_lookups
from scatterfit.core.notes import log_note
from scatterfit.data.batches import select_rows
from scatterfit.data.features.columns import get_features
from scatterfit.data.features.lists import SHARED_HASH_KEY
from scatterfit.data.features.profiles import list_missing_hashes
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.models.serving.exact_metrics import PredictedRows, SegmentRows
from scatterfit.models.serving.export import TrainedModel
from scatterfit.models.serving.lookup_tables import LookupInputs, check_lookup_names
from scatterfit.models.serving.paired_metrics import PairedMetrics, Units, compare_rows
from scatterfit.models.serving.serving_input import PathLike, PredictionInput
from scatterfit.platforms.selection import PlatformSource
from scatterfit.service.serving.evaluation import EvaluatedInput, EvaluationOptions, evaluate_input
from scatterfit.service.serving.loading import load_model


class SegmentComparison(msgspec.Struct, frozen=True, kw_only=True):
    """The rows with one value of a segment column, or with all other values."""

    column: str
    value: str | None
    """None for a missing value, and if `is_other`."""
    is_other: bool
    metrics: PairedMetrics


class ComparisonResult(msgspec.Struct, frozen=True, kw_only=True):
    """What `compare` reports."""

    model_digests: tuple[str, str]
    row_count: int
    """The rows that both models' jobs select."""
    unpaired_row_count: int
    """The rows that only one of them selects, which are left out."""
    labels: dict[str, PairedMetrics]
    """For each label, its `row_count`, and `log_loss`, `auc` and `calibration`. Each of those has
    `a`, `b`, `difference` (b minus a) and `interval`, the two ends of its 95% interval."""
    segments: dict[str, list[SegmentComparison]]
    """For each label, the same `metrics` by `column` and `value`."""


def compare(
    a: TrainedModel | PathLike,
    b: TrainedModel | PathLike,
    source: PredictionInput,
    *,
    group: str | None = None,
    segments: Sequence[str] | None = None,
    events: Mapping[str, PathLike | Sequence[PathLike]] | None = None,
    lookups: LookupInputs | None = None,
    label_cutoff: str | datetime.date | None = None,
    apply_filter: bool = True,
    quoting: Quoting | None = None,
    trust_code: bool = False,
    platform: PlatformSource = None,
) -> ComparisonResult:
    """Return two exports' metrics on the rows that both select, and the paired differences.

    Rows with one value of the column `group` count as dependent. The weights and the default
    segments are those of `a`. The other arguments are those of `evaluate`.
    """
    a, b = (
        model
        if isinstance(model, TrainedModel)
        else load_model(model, trust_code=trust_code, platform=platform)
        for model in (a, b)
    )
    _check_labels(a, b)
    if isinstance(source, pa.RecordBatchReader):  # Each model reads the rows by its own rules.
        source = source.read_all()
    data = a.description.data
    names = data.segments if segments is None else segments
    names = (names,) if isinstance(names, str) else tuple(dict.fromkeys(names))
    options = EvaluationOptions(
        (), events, label_cutoff, apply_filter, quoting, platform, has_positions=True
    )
    tables = lookups or {}
    check_lookup_names(tables, data.lookups | b.description.data.lookups)
    a_tables, b_tables = (
        {name: tables[name] for name in model.description.data.lookups if name in tables}
        for model in (a, b)
    )
    b_names = [name for name in names if _needs_model_b(a, b, name)]
    a_names = [name for name in names if name not in b_names]
    a_group, b_group = (None, group) if group and _needs_model_b(a, b, group) else (group, None)
    a_options = options._replace(segments=a_names, group=a_group, lookups=a_tables)
    b_options = options._replace(segments=b_names, group=b_group, lookups=b_tables)
    a_input, b_input = evaluate_input(a, source, a_options), evaluate_input(b, source, b_options)
    a_rows, b_rows = _pair_rows(a_input.predicted, b_input.predicted)
    groups = None
    if a_group is not None:
        groups = number_groups(a, a_input, a_rows, a_group)
    elif b_group is not None:
        groups = number_groups(b, b_input, b_rows, b_group)

    def iterate_segments(is_used: NDArray[np.bool_]) -> Iterator[SegmentRows]:
        yield from a_rows.iterate_segments(a_names, is_used)
        yield from b_rows.iterate_segments(b_names, is_used)

    labels, label_segments = {}, {}
    for name in data.label_names:
        labels[name], label_segments[name] = _compare_heads(
            a, b, a_rows, b_rows, name, iterate_segments, Units(groups, data.weight_kind == "count")
        )
        label_segments[name].sort(key=lambda segment: names.index(segment.column))
    row_count = a_rows.rows.row_count
    read_count = a_input.predicted.rows.row_count + b_input.predicted.rows.row_count
    if data.weight != b.description.data.weight:
        log_note(f"the models differ in data.weight; both are weighted by {data.weight or 1!r}")
    return ComparisonResult(
        model_digests=(a.description.model_digest, b.description.model_digest),
        row_count=row_count,
        unpaired_row_count=read_count - 2 * row_count,
        labels=labels,
        segments=label_segments,
    )


def _check_labels(a: TrainedModel, b: TrainedModel) -> None:
    a_values, b_values = (
        {
            "data.label": sorted(model.description.data.label_names),
            "data.conditional_labels": model.description.data.conditional_labels,
            "model.task": model.description.model.task,
        }
        for model in (a, b)
    )
    for key, value in a_values.items():
        if value != b_values[key]:
            raise InvalidJobError(
                f"the models predict different things: {key} is {value!r} and {b_values[key]!r}"
            )


def _needs_model_b(a: TrainedModel, b: TrainedModel, column_name: str) -> bool:
    """Return whether the column depends on a lookup that only `b` has."""
    a_data = a.description.data
    lookup_names = list_read_lookups(b.description.data, [column_name])
    return column_name not in a_data.derived and not set(lookup_names) <= a_data.lookups.keys()


def _pair_rows(a: PredictedRows, b: PredictedRows) -> tuple[PredictedRows, PredictedRows]:
    """Return the rows that both models have read, which differ if their filters or delays do."""
    assert a.rows.positions is not None
    assert b.rows.positions is not None
    if np.array_equal(a.rows.positions, b.rows.positions):
        return a, b
    _, *indices = np.intersect1d(a.rows.positions, b.rows.positions, return_indices=True)
    if not len(indices[0]):
        raise InvalidInputError(
            f"the models' data.filter select {a.rows.row_count:,} and {b.rows.row_count:,} rows, "
            "but none of them is the same; use --no-filter"
        )
    a, b = (
        part._replace(rows=select_rows(part.rows, rows), predictions=part.predictions[rows])
        for part, rows in zip((a, b), indices, strict=True)
    )
    return a, b


def number_groups(
    model: TrainedModel, evaluated: EvaluatedInput, paired: PredictedRows, name: str
) -> NDArray[np.int64]:
    """A row without a value is a group of its own, since unknown users are not one user."""
    assert paired.rows.segment_hashes is not None
    hashes = paired.rows.segment_hashes[:, evaluated.segment_names.index(name)]
    missing = list_missing_hashes(get_features(model.description.data), name, SHARED_HASH_KEY)
    return np.where(np.isin(hashes, missing), -1 - np.arange(len(hashes)), hashes)


def _compare_heads(
    a: TrainedModel,
    b: TrainedModel,
    a_rows: PredictedRows,
    b_rows: PredictedRows,
    label_name: str,
    iterate_segments: Callable[[NDArray[np.bool_]], Iterator[SegmentRows]],
    units: Units,
) -> tuple[PairedMetrics, list[SegmentComparison]]:
    a_head, is_a_used = a_rows.select_head(a.description.data.label_names.index(label_name))
    b_head, is_b_used = b_rows.select_head(b.description.data.label_names.index(label_name))
    is_used = is_a_used & is_b_used
    if count := np.count_nonzero(is_used & (a_head.labels != b_head.labels)):
        raise InvalidJobError(
            f"the models predict different things: their label {label_name!r} differs in "
            f"{count:,} of {np.count_nonzero(is_used):,} rows. Compare its definition in the "
            "jobs' data.derived and data.events"
        )
    b_head = b_head._replace(weights=a_head.weights)

    def compare_selection(rows: NDArray[np.bool_]) -> PairedMetrics:
        selected = units if units.groups is None else units._replace(groups=units.groups[rows])
        task = a.description.model.task
        return compare_rows(a_head.select_rows(rows), b_head.select_rows(rows), task, selected)

    return compare_selection(is_used), [
        SegmentComparison(
            column=column, value=value, is_other=is_other, metrics=compare_selection(rows)
        )
        for column, value, is_other, rows in iterate_segments(is_used)
    ]
