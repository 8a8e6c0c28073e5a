"""The bill by cause."""

from scatterfit.core.billing import compute_cost
from scatterfit.service.report.history import RunHistory
from scatterfit.service.report.steps import Cause, StepTotal

UNREPORTED = "Invocations without a report, and process start-up"


def itemize_bill(history: RunHistory, steps: list[StepTotal]) -> dict[str, float]:
    """Return dollars by cause, which add up to the run's bill. `steps` covers the whole run."""
    items: dict[str, float] = dict.fromkeys(Cause, 0.0)
    for step in steps:
        download_usd = step.cost_usd * step.download_seconds / step.seconds
        items[Cause.DOWNLOAD] += download_usd
        items[step.cause] += step.cost_usd - download_usd
    usage = history.usage
    prices = history.prices
    remainder = usage.gb_seconds * prices.usd_per_gb_second - sum(items.values())
    if usage.invocation_count > len(history.reports):
        items[UNREPORTED] = remainder
    else:
        items[Cause.COLD_START] += remainder
    return items | {
        "Invoke requests": usage.invocation_count * prices.usd_per_invocation,
        "PUT requests": usage.requests.put * prices.usd_per_put,
        "GET requests": usage.requests.get * prices.usd_per_get,
        "LIST requests": usage.requests.list * prices.usd_per_put,
        "Storage for up to a day": compute_cost(usage, prices).storage,
    }
