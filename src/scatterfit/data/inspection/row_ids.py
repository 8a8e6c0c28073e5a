"""Refuses a job without `data.row_id` if a column that it does not read reveals copies of rows.

Where independent rows have equal features, the job's own columns cannot tell them from copies.
See journal/bugs/tuning-overfits-copies-of-frequent-rows.md.
"""

import math
from collections.abc import Sequence
from operator import attrgetter

import numpy as np
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.features import FeatureSpec, Field
from scatterfit.core.input_files import FileRange, FileSource
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import collect_batches
from scatterfit.data.dataset import Dataset, describe_files
from scatterfit.data.features.columns import get_columns, get_features
from scatterfit.data.fingerprints import Fingerprints, compute_fingerprints
from scatterfit.data.formats.column_names import list_scalar_columns
from scatterfit.data.formats.interface import RowRequest
from scatterfit.data.formats.jsonl.json_keys import list_weight_keys
from scatterfit.data.holdout.copies import RowIndices
from scatterfit.data.holdout.split import (
    MAX_INDEPENDENT_REPEAT_SHARE,
    count_expected_conflicts,
    has_independent_repeats,
)
from scatterfit.data.reader import RangeReader
from scatterfit.data.sampling.sample_scales import exclude_probes
from scatterfit.data.sampling.sampler import Sampler
from scatterfit.data.schema import fold_name
from scatterfit.errors import InvalidInputError

HEAD_ROW_COUNT = 2048
MIN_DISTINCT_SHARE = 1 / 8
"""An id has at least this many values per row of the head."""
MAX_CANDIDATE_COUNT = 4
MIN_EXPECTED_CONFLICT_COUNT = 32
MAX_COPY_SHARE = 0.1
MIN_SCATTERED_DISTANCE = 4096
"""A sample has a row and a nearer copy together, and a farther copy only by chance."""


def check_undeclared_ids(train: Dataset, rows: RowBatch, sampler: Sampler) -> None:
    """Raise `InvalidInputError` if a column identifies the rows, and many of its values repeat."""
    features = get_features(train.config)
    row_count = train.summary.row_count
    if train.layout.format == "criteo" or not train.config.has_column_names:
        return
    if not has_independent_repeats(compute_fingerprints(rows, features), rows.labels, row_count):
        return
    try:
        if not (names := _list_candidates(train, sampler.source)):
            return
        config = _add_fields(train.config, names)
        request = RowRequest(config, get_columns(config))
        samples = exclude_probes(Sampler(train.files, sampler.source).read_samples(request))
    except InvalidInputError:  # A column that the job does not read need not be valid.
        return
    rows = collect_batches([sample.rows for sample in samples], request.columns)
    hash_keys = {field.hash_key for field in features.fields}
    fingerprints = compute_fingerprints(rows, get_features(config), hash_keys)
    for index, name in enumerate(names, _count_scalar_columns(features)):
        if _estimate_copy_share(rows, index, fingerprints, row_count) > MAX_COPY_SHARE:
            raise InvalidInputError(
                f"{describe_files(train.files)}: many rows repeat the features, the label and the "
                f"column {name!r} of another row. If they are copies, tuning would overfit and "
                f'data.holdout_fraction would overstate the model, so set data.row_id = "{name}". '
                "Otherwise set data.row_id to a unique column, or use training.tune = false "
                "without data.holdout_fraction"
            )


def _list_candidates(train: Dataset, source: FileSource) -> list[str]:
    """Return the unread columns that determine the first rows of the largest file."""
    config = train.config
    file = max(train.files, key=attrgetter("size"))
    names = [*config.list_feature_columns(), *config.label_names, *list_weight_keys(config)]
    used_names = set(map(fold_name, names))
    stored_names = dict.fromkeys(list_scalar_columns(file, config, source))
    if not (names := [name for name in stored_names if name and fold_name(name) not in used_names]):
        return []
    features = get_features(config)
    config = _add_fields(config, names)
    request = RowRequest(config, get_columns(config), reads_heads=True)
    head = FileRange(0, 0, min(file.size, math.ceil(HEAD_ROW_COUNT * train.layout.row_size)))
    cursor = RangeReader([file], request, source).open_cursor(head)
    rows = collect_batches(list(cursor.read_rows(0, head.end)), request.columns)
    hash_keys = {field.hash_key for field in features.fields}
    fingerprints = compute_fingerprints(rows, get_features(config), hash_keys)
    repeat_counts = {}
    for index, name in enumerate(names, _count_scalar_columns(features)):
        earlier, later = _pair_rows(rows, index)
        has_many_values = len(later) <= (1 - MIN_DISTINCT_SHARE) * rows.row_count
        if has_many_values and _are_copies(rows, fingerprints, earlier, later):
            repeat_counts[name] = len(later)
    return sorted(repeat_counts, key=lambda name: -repeat_counts[name])[:MAX_CANDIDATE_COUNT]


def _count_scalar_columns(features: FeatureSpec) -> int:
    return sum(field.kind in ("numeric", "categorical") for field in features.scalar_fields)


def _add_fields(config: DataConfig, names: Sequence[str]) -> DataConfig:
    """Return `config` with the optional columns `names` as its last categorical fields."""
    features = get_features(config)
    added = (
        Field(name=name, kind="categorical", hash_key=hash_key)
        for hash_key, name in enumerate(names, features.hash_key_count)
    )
    index = _count_scalar_columns(features)
    fields = (*features.fields[:index], *added, *features.fields[index:])
    return replace(
        config,
        categorical=(*config.categorical, *names),
        optional_columns=(*config.optional_columns, *names),
        features=replace(features, fields=fields),
    )


def _pair_rows(rows: RowBatch, field_index: int) -> tuple[RowIndices, RowIndices]:
    """Return the earlier and the later row of each two successive occurrences of a value."""
    values = rows.hashes[:, field_index]
    order = np.argsort(values, kind="stable")
    is_repeat = np.diff(values[order]) == 0
    return order[:-1][is_repeat], order[1:][is_repeat]


def _are_copies(
    rows: RowBatch, fingerprints: Fingerprints, earlier: RowIndices, later: RowIndices
) -> bool:
    """A few pairs may differ, because the hashes of values collide."""
    max_count = MAX_INDEPENDENT_REPEAT_SHARE * len(later)
    conflict_count = np.count_nonzero(rows.labels[earlier] != rows.labels[later])
    return bool(
        np.count_nonzero(fingerprints[earlier] != fingerprints[later]) <= max_count + 1
        and conflict_count <= max_count * _compute_conflict_rate(rows) + 1
    )


def _compute_conflict_rate(rows: RowBatch) -> float:
    return count_expected_conflicts(rows.labels) / max(1, rows.row_count)


def _estimate_copy_share(
    rows: RowBatch, field_index: int, fingerprints: Fingerprints, row_count: int
) -> float:
    """Return the share of the input's `row_count` rows that are copies, if the field is an id."""
    earlier, later = _pair_rows(rows, field_index)
    is_significant = len(later) * _compute_conflict_rate(rows) >= MIN_EXPECTED_CONFLICT_COUNT
    if not (is_significant and _are_copies(rows, fingerprints, earlier, later)):
        return 0
    # The rows of a copied sequence have one distance, and enter a sample together.
    scattered_count = int(np.count_nonzero(np.unique(later - earlier) > MIN_SCATTERED_DISTANCE))
    return (len(later) + scattered_count * (row_count / rows.row_count - 1)) / rows.row_count
