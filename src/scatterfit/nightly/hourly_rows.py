"""The gate's check of an hourly run's row count, which follows the daily cycle of the traffic."""

from collections.abc import Mapping
from statistics import median_low

from scatterfit.config.nightly import RegistryConfig
from scatterfit.core.row_counts import RowCount

COMPARED_DAY_COUNT = 7


def list_hourly_row_failures(
    config: RegistryConfig, own: Mapping[int, RowCount], chain: Mapping[int, RowCount]
) -> list[str]:
    """Compare the hours that a run has added to its `chain` with those hours of earlier days."""
    row_count = 0
    usual_count = 0
    for hour, count in own.items():
        earlier_hours = (hour - 24 * day for day in range(1, COMPARED_DAY_COUNT + 1))
        earlier_counts = [chain[other].row_count for other in earlier_hours if other in chain]
        if earlier_counts and chain.get(hour) == count:  # Otherwise it has added late rows.
            row_count += count.row_count
            usual_count += median_low(earlier_counts)
    if row_count >= config.min_row_ratio * usual_count:
        return []
    return [
        f"the run has {row_count:,} rows in its new hours where those hours of the last days "
        f"have {usual_count:,}, and registry.min_row_ratio = {config.min_row_ratio:g}"
    ]
