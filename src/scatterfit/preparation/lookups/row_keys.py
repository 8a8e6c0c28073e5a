"""Reads only the lookups' keys and times from the rows, before any table is known."""

from collections.abc import Mapping, Sequence
from typing import Any

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.lookups import list_read_lookups
from scatterfit.core.lookups import NO_ROW
from scatterfit.data.features.columns import get_features, keep_fields
from scatterfit.data.formats.interface import RowRequest
from scatterfit.preparation.join.spec import UNREAD_EVENTS, UNREAD_LABEL
from scatterfit.preparation.lookups.sources import add_tables
from scatterfit.preparation.lookups.spec import LookupInput


class EmptyTable:
    """The `LookupRows` of a reader that needs only `RowBatch.lookup_keys`."""

    def __init__(self, table: LookupInput) -> None:
        self.file_format = table.file_format
        self.time_kind = table.time_kind
        self.max_time = None

    def search_keys(self, keys: Any) -> Any:
        import numpy as np

        return np.full(len(keys), NO_ROW)

    def take_columns(self, indices: Any, names: Sequence[str] | None = None) -> dict[str, Any]:
        import pyarrow as pa

        return dict.fromkeys(names or (), pa.nulls(len(indices)))


def list_placeholder_names(tables: Mapping[str, LookupInput]) -> list[str]:
    """Return a column of each table. A reader computes the keys of the lookups that a job names."""
    return [f"{name}.{table.column_names[0]}" for name, table in tables.items()]


def request_keys(request: RowRequest, tables: Mapping[str, LookupInput]) -> RowRequest:
    """Return `request` with the `lookup_keys` of `tables`, in none of which it finds a row."""
    request = add_tables(request, {name: EmptyTable(table) for name, table in tables.items()})
    return request._replace(columns=request.columns._replace(lookup_key_names=tuple(tables)))


def isolate_keys(config: DataConfig, tables: Mapping[str, LookupInput]) -> DataConfig:
    """Return a table that yields at least the rows of `config`, and reads only keys and times.

    It keeps the filter if it can, because that may drop the rows on which a derived key fails.
    """
    is_filtered = tables.keys().isdisjoint(list_read_lookups(config, (), has_filter=True))
    config = keep_fields(config, (), list_placeholder_names(tables))
    return replace(
        config,
        label=UNREAD_LABEL,
        events=UNREAD_EVENTS,
        filter=config.filter if is_filtered else None,
        conditional_labels={},
        label_delay_seconds=None,
        label_cutoff=None,
        serving_values={},
        row_id=None,
        weight=None,
        holdout_fraction=None,
        features=replace(get_features(config), holdout_key=None),
    )
