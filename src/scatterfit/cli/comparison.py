"""The columns in which `list` and `registry list` compare models."""

import re
from collections import Counter
from collections.abc import Sequence
from itertools import chain
from typing import Any

from scatterfit.cli.display import print_table
from scatterfit.core.metrics import Metrics

METRIC_NAMES = ("log_loss", "normalized_entropy", "auc", "calibration", "accuracy", "rmse")

Column = list[object]
"""A heading, and a value for each model."""

HIDDEN_KEYS = re.compile(
    r"import_directory|divergence_check_fraction|tuned"
    r"|train|holdout|train_range|holdout_range|label_cutoff|events\..*\.input"
    r"|numeric|categorical|crosses"
)
"""By line: the keys that differ between runs without being a choice, those that select each night's
input, and the features, which have their own notation."""
MAX_ITEM_COUNT = 8
"""Of each kind of difference in `[data]`, since unrelated jobs share almost nothing."""


def _create_metric_columns(metrics: Sequence[Metrics | None]) -> list[Column]:
    """Return a column for each metric that at least one model has."""
    columns: list[Column] = []
    for name in METRIC_NAMES:
        values = [getattr(item or Metrics(), name) for item in metrics]
        cells = [None if value is None else f"{value:.5f}" for value in values]
        if any(cells):
            columns.append([name.replace("_", " ").upper(), *cells])
    return columns


def _create_settings_column(settings: Sequence[dict[str, Any] | None]) -> Column:
    """Show the type, the keys that differ within it, and how the `[data]` tables differ."""
    jobs = [tables for tables in settings if tables]
    model_rows = [_flatten_table(job["model"] | job["training"]) for job in jobs]
    data_rows = [_flatten_table(job.get("data", {})) for job in jobs]
    feature_sets = [_list_features(job.get("data", {})) for job in jobs]
    counts = Counter(chain.from_iterable(feature_sets))
    usual_features = {feature for feature, count in counts.items() if 2 * count > len(jobs)}
    cells = []
    for model, data, features in zip(model_rows, data_rows, feature_sets, strict=True):
        same_type_rows = [row for row in model_rows if row["type"] == model["type"]]
        items = [model["type"], *_list_differing_keys(model, same_type_rows)]
        items += _shorten_items([f"+{name}" for name in sorted(features - usual_features)])
        items += _shorten_items([f"-{name}" for name in sorted(usual_features - features)])
        items += _shorten_items(_list_differing_keys(data, data_rows))
        cells.append(" ".join(items))
    remaining_cells = iter(cells)
    return ["SETTINGS", *(next(remaining_cells) if tables else None for tables in settings)]


def _flatten_table(table: dict[str, Any], prefix: str = "") -> dict[str, str]:
    """Return the text of each value that is set, by its dotted key."""
    row: dict[str, str] = {}
    for key, value in table.items():
        name = prefix + key
        if value is None or value == [] or HIDDEN_KEYS.fullmatch(name):
            continue
        if isinstance(value, dict):
            row |= _flatten_table(value, f"{name}.")
        else:
            row[name] = str(value).replace(", ", ",") if isinstance(value, list) else str(value)
    return row


def _list_differing_keys(row: dict[str, str], rows: Sequence[dict[str, str]]) -> list[str]:
    keys = [key for key in row if any(other.get(key) != row[key] for other in rows)]
    return [f"{key}={row[key]}" for key in keys]


def _list_features(data: dict[str, Any]) -> set[str]:
    """A numeric column has a suffix, because it is another feature than its categorical form."""
    numeric = (f"{name}(numeric)" for name in data.get("numeric", ()))
    names = [*data.get("categorical", ()), *data.get("vectors", ())]
    return {*numeric, *names, *map("*".join, data.get("crosses", ()))}


def _shorten_items(items: list[str]) -> list[str]:
    omitted_count = len(items) - MAX_ITEM_COUNT
    return [*items[:MAX_ITEM_COUNT], f"({omitted_count} more)"] if omitted_count > 0 else items


def print_comparison(
    rows: Sequence[Sequence[object]],
    metrics: Sequence[Metrics | None],
    settings: Sequence[dict[str, Any] | None],
) -> None:
    """Print `rows`, whose first is the heading, with the metrics and settings of each model."""
    columns = [*_create_metric_columns(metrics), _create_settings_column(settings)]
    print_table([(*row, *cells) for row, *cells in zip(rows, *columns, strict=True)])
