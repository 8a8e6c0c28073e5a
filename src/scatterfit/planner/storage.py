"""The monthly bill for what the runs of a schedule leave in the store."""

import msgspec

from scatterfit.config.job import PlannedJob
from scatterfit.planner.prediction import Prediction

DAYS_PER_MONTH = 30
EXAMPLE_KEEP_COUNT = 14


class StorageQuote(msgspec.Struct, frozen=True, kw_only=True):
    """Assumes that each run is as large as this one, and that none is pruned."""

    bytes_per_run: int
    monthly_growth_usd: float
    """Without `registry.keep_count`, each month raises the monthly bill by this much."""
    keep_count: int
    """That of the job, or an example."""
    retained_monthly_usd: float
    """The monthly bill with `keep_count`."""


def quote_storage(job: PlannedJob, prediction: Prediction) -> StorageQuote | None:
    """Return None for a job without a schedule."""
    if job.schedule is None:
        return None
    size = prediction.retained_bytes
    run_usd = size / 2**30 * prediction.prices.usd_per_gb_day * DAYS_PER_MONTH
    keep_count = (job.registry and job.registry.keep_count) or EXAMPLE_KEEP_COUNT
    return StorageQuote(
        bytes_per_run=round(size),
        monthly_growth_usd=run_usd * DAYS_PER_MONTH * 24 / job.schedule.interval_hours,
        keep_count=keep_count,
        retained_monthly_usd=run_usd * max(keep_count, 2),  # The target of a rollback stays too.
    )
