"""Chooses the order of the training rows from samples of the input.

File order is kept unless the samples show that something other than time sorted the rows. Rows
are then mixed within each period that the evidence for time order leaves.
"""

import re
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.data.inspection.counts import Counts, Inspection
from scatterfit.data.inspection.path_dates import Date, parse_path_dates
from scatterfit.data.inspection.samples import Run, Samples
from scatterfit.data.inspection.sortedness import (
    MIN_PAIR_COUNT,
    Agreements,
    Mask,
    are_labels_sorted,
    has_label_gap,
)
from scatterfit.data.row_order import FILE_ORDER, OrderRequest, RowOrder

MIN_RUN_COUNT = 8
MIN_POSITION_COUNT = 8
MIN_SINGLE_LABEL_RUN_COUNT = 4
MIN_ALTERNATION_COUNT = 8
"""Values that occur in this many separate blocks are mixed well enough in file order."""

_TIME_COLUMN = re.compile(
    r"(event|click|impression|request|log|partition|local|utc|is)?[ _]?"
    r"(time|timestamp|ts|date|datetime|dt|ds|year|month|week|weekday|weekend|day|dow|hour|hr|minute)"
    r"([ _]?of[ _]?(day|week|month|year)|[ _]?(id|index|utc))?",
    re.IGNORECASE,
)


class OrderChoice(NamedTuple):
    order: RowOrder
    file_indices: Sequence[int]
    """The inspected files in the order to which `order.period_starts` refers."""
    counts: Counts
    """Estimated again if the input is sorted, because its first samples then misrepresent it."""


class _Verdict(NamedTuple):
    """What the features say about the order."""

    is_sorted: bool = False
    reason: str = ""
    are_files_periods: bool = False


def choose_order(inspection: Inspection, counts: Counts, request: OrderRequest) -> OrderChoice:
    """Decide for an input that `inspection` has counted or estimated as `counts`.

    A large input is read again only if its first samples suggest that it is sorted.
    """
    unchanged = OrderChoice(FILE_ORDER, range(len(inspection.files)), counts)
    if inspection.config.shuffle is False:
        return unchanged._replace(order=RowOrder(reason="data.shuffle = false"))
    samples = inspection.samples
    if not inspection.is_exact and not inspection.columns.options.has_real_labels:
        labels = np.concatenate([samples.labels, inspection.read_appended_labels()])
        samples = samples._replace(labels=labels)
    interleaves_labels = _needs_interleaving(inspection, samples)
    if not inspection.is_exact and (interleaves_labels or _may_be_sorted(inspection, samples)):
        counts, samples = inspection.survey_large_input(is_label_sorted=interleaves_labels)
        interleaves_labels = _needs_interleaving(inspection, samples)
    dates = None
    if inspection.config.shuffle:
        verdict = _Verdict(True, "data.shuffle = true")
    else:
        dates = _find_dates(inspection, samples.runs, interleaves_labels)
        verdict = _judge_features(inspection, samples.runs, dates, interleaves_labels, request)
    if not (interleaves_labels or verdict.is_sorted):
        return unchanged._replace(order=RowOrder(reason=verdict.reason))
    reasons = ["rows are grouped by the label"] * interleaves_labels + [verdict.reason]
    order = RowOrder(
        interleaves_labels=interleaves_labels,
        shuffles_blocks=verdict.is_sorted,
        seed=request.seed,
        reason="; ".join(filter(None, reasons)),
    )
    if verdict.are_files_periods:
        dates = [(index,) for index in unchanged.file_indices]
    if dates is None:
        return OrderChoice(order, unchanged.file_indices, counts)
    file_indices = sorted(unchanged.file_indices, key=dates.__getitem__)
    _, starts = np.unique(_number_periods(dates)[file_indices], return_index=True)
    return OrderChoice(replace(order, period_starts=tuple(starts.tolist())), file_indices, counts)


def _needs_interleaving(inspection: Inspection, samples: Samples) -> bool:
    if inspection.columns.options.has_real_labels:
        return False
    # The rows of the other label may all lie between the samples.
    is_constant = np.count_nonzero(samples.labels) in (0, len(samples.labels))
    return are_labels_sorted(samples.labels) or (is_constant and not inspection.is_exact)


def _may_be_sorted(inspection: Inspection, samples: Samples) -> bool:
    """Return whether the first samples of a large input leave a doubt about its order.

    So do the heads of a few compressed files or row groups, and a constant field: the samples may
    be the heads of files that are sorted alike.
    """
    if not inspection.columns.options.has_real_labels and has_label_gap(samples.labels):
        return True
    if not samples.runs:
        return False
    if len({run.position for run in samples.runs}) < MIN_POSITION_COUNT:
        return True
    agreements = Agreements(_append_labels(inspection, samples.runs))
    is_suspect = agreements.find_clustered_fields(agreements.distinct_pairs)
    is_suspect |= agreements.find_constant_fields()
    return bool((is_suspect & ~_find_time_fields(inspection)).any())


def _judge_features(
    inspection: Inspection,
    runs: Sequence[Run],
    dates: Sequence[Date] | None,
    is_label_sorted: bool,
    request: OrderRequest,
) -> _Verdict:
    if is_label_sorted:
        runs = _select_negative_runs(runs)
    if len(runs) < MIN_RUN_COUNT:
        return _Verdict()
    # Separating the labels splits each group of a sort key, so then even short groups matter.
    agreements = Agreements(
        _append_labels(inspection, runs), compares_adjacent_rows=is_label_sorted
    )
    file_indices = np.array([run.file_index for run in runs])
    same_file = file_indices[:, None] == file_indices
    pairs = agreements.distinct_pairs
    same_period = same_file
    if dates is not None:
        periods = _number_periods(dates)[file_indices]
        same_period = periods[:, None] == periods
        if np.count_nonzero(pairs & same_period) >= MIN_PAIR_COUNT:
            pairs = pairs & same_period
    # A few files may be sampled densely. Their pairs must not outweigh those between files.
    is_clustered_in_files = agreements.find_clustered_fields(pairs & same_file)
    is_clustered = is_clustered_in_files | agreements.find_clustered_fields(pairs & ~same_file)
    is_time = _find_time_fields(inspection)
    is_key = is_clustered & ~is_time
    if not is_key.any():
        return _Verdict()
    within_runs = agreements.compute_mean(np.eye(len(runs), dtype=bool))
    key_index = int(np.argmax(is_key * (within_runs - agreements.compute_mean(pairs))))
    names = _list_column_names(inspection)
    verdict = _Verdict(True, f"rows are grouped by {names[key_index]!r}")
    is_recurring = agreements.find_recurring_fields()
    # Servers that flush their logs in turn give such blocks. Separated labels would split them.
    alternation = _Verdict(reason=f"the values of {names[key_index]!r} alternate")
    block_count = agreements.count_occurrences(key_index, np.ones_like(pairs))
    is_alternating = (
        is_recurring[key_index] and block_count >= MIN_ALTERNATION_COUNT and not is_label_sorted
    )
    if is_alternating and agreements.count_occurrences(key_index, same_period) >= 2:
        return alternation
    if dates is not None:
        return verdict
    # Files that are sorted alike, such as one for each day, may follow each other in time.
    between_files = agreements.compute_mean(pairs & ~same_file)[key_index]
    within_files = agreements.compute_mean(pairs & same_file)[key_index]
    if is_clustered_in_files[key_index] and 2 * between_files > within_files:
        return verdict._replace(are_files_periods=True)
    if is_alternating:
        return alternation
    if is_recurring[key_index] and is_label_sorted:
        return verdict
    if (is_ascending_time := is_clustered & is_time & ~is_recurring).any():
        return _Verdict(reason=f"rows are in the order of {names[is_ascending_time.argmax()]!r}")
    if is_recurring[key_index]:
        return verdict
    holdout_runs = _append_labels(inspection, _sample_holdout(inspection, request))
    if holdout_runs and agreements.find_recent_fields(holdout_runs)[key_index]:
        return _Verdict(reason="the holdout continues the last rows")
    return verdict


def _find_dates(
    inspection: Inspection, runs: Sequence[Run], is_label_sorted: bool
) -> list[Date] | None:
    """Return the date of each file, unless the dates separate the labels instead of periods."""
    dates = parse_path_dates([file.name for file in inspection.files if file.size])
    if dates is None:
        return None
    remaining_dates = iter(dates)
    dates = [next(remaining_dates) if file.size else dates[0] for file in inspection.files]
    if is_label_sorted:
        negative_dates = {dates[run.file_index] for run in _select_negative_runs(runs)}
        run_dates = [dates[run.file_index] for run in runs]
        counts = (run_dates.count(date) for date in set(run_dates) - negative_dates)
        # A date that has all of the grouped positive rows is a file of late clicks, however small.
        positive_dates = {dates[run.file_index] for run in runs if run.labels.all()}
        has_late_clicks = len(positive_dates) == 1 and not positive_dates & negative_dates
        if has_late_clicks or max(counts, default=0) >= MIN_SINGLE_LABEL_RUN_COUNT:
            return None
    return dates


def _select_negative_runs(runs: Sequence[Run]) -> list[Run]:
    """Keep the runs of one label, because features differ between labels in any order."""
    negative_runs = [run for run in runs if 2 * np.count_nonzero(run.labels) < len(run.labels)]
    return negative_runs if len(negative_runs) >= MIN_RUN_COUNT else list(runs)


def _sample_holdout(inspection: Inspection, request: OrderRequest) -> list[Run]:
    if not any(file.size for file in request.holdout_files):
        return []
    holdout = inspection.inspect_other_files(request.holdout_files)
    if holdout.count_small_input():
        return holdout.samples.runs
    return holdout.survey_large_input(is_label_sorted=False)[1].runs


def _number_periods(dates: Sequence[Date]) -> NDArray[np.int64]:
    """Return the index of each file's date among the sorted distinct dates."""
    indices = {date: index for index, date in enumerate(sorted(set(dates)))}
    return np.array([indices[date] for date in dates])


def _append_labels(inspection: Inspection, runs: Sequence[Run]) -> Sequence[Run]:
    """Make a label that is not binary the last field. It is a sort key like any other."""
    if not inspection.columns.options.has_real_labels:
        return runs
    return [
        run._replace(hashes=np.column_stack((run.hashes, run.labels.view(np.uint32))))
        for run in runs
    ]


def _list_column_names(inspection: Inspection) -> list[str]:
    label_names = [inspection.config.label] * inspection.columns.options.has_real_labels
    return [field.name for field in inspection.columns.features.fields] + label_names


def _find_time_fields(inspection: Inspection) -> Mask:
    """A cross, a struct field or a derived column counts as time if one of its parts does."""
    is_time = []
    for field in inspection.columns.features.fields:
        names = list(field.members or [field.name])
        expressions = " ".join(inspection.config.derived.get(name, "") for name in names)
        names += re.findall(r"\w+", expressions)
        is_time.append(any(_TIME_COLUMN.fullmatch(name.split(".")[-1].strip()) for name in names))
    return np.array(is_time + [False] * inspection.columns.options.has_real_labels)
