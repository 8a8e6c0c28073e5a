"""The bill by cause."""

from scatterfit.core import billing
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
    remainder = usage.gb_seconds * billing.USD_PER_GB_SECOND - sum(items.values())
    if usage.invocation_count > len(history.reports):
        items[UNREPORTED] = remainder
    else:
        items[Cause.COLD_START] += remainder
    return items | {
        "Invoke requests": usage.invocation_count * billing.USD_PER_INVOCATION,
        "PUT requests": usage.requests.put * billing.USD_PER_PUT,
        "GET requests": usage.requests.get * billing.USD_PER_GET,
        "LIST requests": usage.requests.list * billing.USD_PER_PUT,
        "Storage for one day": billing.compute_cost(usage).storage,
    }
