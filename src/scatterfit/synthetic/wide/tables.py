"""The logged columns of the wide workload, its catalogue and its users, as Arrow tables."""

from collections.abc import Sequence
from typing import Any

import numpy as np
import pyarrow as pa

from scatterfit.synthetic.streams.row_kernels import FEATURE_COUNT, ITEM, USER
from scatterfit.synthetic.streams.tables import Sampler, Values, create_features
from scatterfit.synthetic.streams.timeline import Integers, compute_times
from scatterfit.synthetic.streams.workload import DAY_MS, FIRST_DAY
from scatterfit.synthetic.wide import row_kernels as kernels
from scatterfit.synthetic.wide.workload import WideWorkload

CONTEXT_NAMES = [f"context_{index:02d}" for index in range(len(kernels.CONTEXT_SIZES))]
MEASURE_NAMES = [f"measure_{index:02d}" for index in range(len(kernels.MEASURE_SIZES))]
LIST_NAMES = ["viewed_categories", "query_tokens", "page_topics"]
LOGGED_NAMES = [
    *("os", "device_type", "visit_count", "campaign_id", "site_id", "placement_id"),
    *("page_type", "position", "hour", "weekday"),
]
ITEM_NAMES = ["advertiser_id", "category_id", "brand_id", "price", "rating"]
USER_NAMES = ["country", "city_id", "age_group"]
"""Where the wide workload has the features of the streams."""
FURTHER_ITEM_NAMES = ["color", "size_class", "seller_id", "stock_count", "is_discounted"]
FURTHER_USER_NAMES = [
    *(f"trait_{index}" for index in range(len(kernels.TRAIT_SIZES))),
    *("segment", "favorite_category", "recent_click_count"),
]
ID_MULTIPLIER = 0x5BD1E995
"""Odd, so its products are distinct modulo 2**31. Without it, an id would be a popularity rank."""


def generate_item_table(workload: WideWorkload, items: range) -> pa.Table:
    """Return those of `items` that the catalogue has."""
    values, vectors = kernels.sample_items(workload.seed, items.start, items.stop)
    is_missing = np.isnan(vectors[:, 0])
    offsets = np.append(0, np.cumsum(~is_missing, dtype=np.int32) * kernels.VECTOR_LENGTH)
    elements = vectors[~is_missing].ravel()
    embeddings = pa.ListArray.from_arrays(offsets, elements, mask=pa.array(is_missing))
    columns = {"id": _scramble_ids(values[:, ITEM]), **_create_item_columns(values)}
    return pa.table(columns | {"embedding": embeddings})


def generate_user_table(workload: WideWorkload, users: range) -> pa.Table:
    """Return all versions of `users`. The last one of each is from after the holdout's day."""
    values, times = kernels.sample_users(_describe_population(workload), users.start, users.stop)
    epoch_times = pa.array(times + int(1000 * FIRST_DAY.timestamp()), pa.timestamp("ms", "UTC"))
    keys = {"id": _scramble_ids(values[:, USER]), "updated_at": epoch_times}
    return pa.table(keys | _create_user_columns(values))


def generate_true_attributes(workload: WideWorkload, indices: Integers) -> pa.Table:
    """Return the `item.*` and `user.*` behind these impressions, also where no table has them."""
    values = _sample_values(workload, indices, compute_times(workload, indices))
    tables = {"item": _create_item_columns(values), "user": _create_user_columns(values)}
    return pa.table(
        {f"{name}.{key}": array for name, table in tables.items() for key, array in table.items()}
    )


def _describe_population(workload: WideWorkload) -> kernels.Population:
    end_time = (workload.day_count + 1) * DAY_MS
    return kernels.Population(workload.seed, workload.item_count, workload.user_count, end_time)


def _sample_values(workload: WideWorkload, indices: Integers, times: Integers) -> Values:
    return kernels.sample_rows(_describe_population(workload), indices, times)


def _scramble_ids(ranks: Values) -> Values:
    ids: Values = (ranks.astype(np.int64) * ID_MULTIPLIER % 2**31).astype(np.int32)
    return ids


def _select_columns(
    values: Values, stream_names: Sequence[str], further_names: Sequence[str], first_column: int
) -> dict[str, Any]:
    """Return some features of the streams, and consecutive further columns."""
    features = create_features(values[:, :FEATURE_COUNT])
    further = np.ascontiguousarray(values[:, first_column : first_column + len(further_names)].T)
    columns = {name: features[name] for name in stream_names}
    return columns | dict(zip(further_names, further, strict=True))


def _create_item_columns(values: Values) -> dict[str, Any]:
    return _select_columns(values, ITEM_NAMES, FURTHER_ITEM_NAMES, kernels.ITEM_ATTRIBUTES)


def _create_user_columns(values: Values) -> dict[str, Any]:
    return _select_columns(values, USER_NAMES, FURTHER_USER_NAMES, kernels.TRAITS)


def _create_logged_columns(values: Values) -> dict[str, Any]:
    is_anonymous = values[:, kernels.VISITOR_KIND] == kernels.ANONYMOUS
    columns = {
        "user_id": pa.array(_scramble_ids(values[:, USER]), mask=is_anonymous),
        "item_id": _scramble_ids(values[:, ITEM]),
        **_select_columns(values, LOGGED_NAMES, CONTEXT_NAMES + MEASURE_NAMES, kernels.CONTEXTS),
    }
    for index, name in enumerate(LIST_NAMES):
        lengths = values[:, kernels.LIST_LENGTHS + index]
        start = kernels.ELEMENTS + index * kernels.MAX_LIST_LENGTH
        is_used = np.arange(kernels.MAX_LIST_LENGTH) < lengths[:, None]
        elements = values[:, start : start + kernels.MAX_LIST_LENGTH][is_used]
        columns[name] = pa.ListArray.from_arrays(np.append(0, np.cumsum(lengths)), elements)
    return columns


SAMPLER = Sampler(_sample_values, kernels.sample_outcomes, _create_logged_columns)
