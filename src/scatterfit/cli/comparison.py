"""The columns in which `list` and `registry list` compare models."""

from collections.abc import Sequence
from typing import Any

from scatterfit.cli.display import print_table
from scatterfit.core.metrics import Metrics

METRIC_NAMES = ("log_loss", "normalized_entropy", "auc", "calibration", "accuracy", "rmse")

Column = list[object]
"""A heading, and a value for each model."""

HIDDEN_KEYS = ("import_directory", "divergence_check_fraction")
"""They differ between the runs of one job, and do not change the model."""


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
    """Show the type, and the scalar keys of `[model]` and `[training]` that differ within it."""
    rows = [
        {
            key: value
            for key, value in (tables["model"] | tables["training"] if tables else {}).items()
            if not isinstance(value, dict | list) and key not in HIDDEN_KEYS
        }
        for tables in settings
    ]
    values: dict[tuple[str, str], set[object]] = {}
    for row in rows:
        for key, value in row.items():
            values.setdefault((row["type"], key), set()).add(value)

    def format_row(row: dict[str, Any]) -> str:
        keys = [key for key in row if row[key] is not None and len(values[row["type"], key]) > 1]
        return " ".join([row["type"], *(f"{key}={row[key]}" for key in keys)])

    return ["SETTINGS", *(format_row(row) if row else None for row in rows)]


def print_comparison(
    rows: Sequence[Sequence[object]],
    metrics: Sequence[Metrics | None],
    settings: Sequence[dict[str, Any] | None],
) -> None:
    """Print `rows`, whose first is the heading, with the metrics and settings of each model."""
    columns = [*_create_metric_columns(metrics), _create_settings_column(settings)]
    print_table([(*row, *cells) for row, *cells in zip(rows, *columns, strict=True)])
