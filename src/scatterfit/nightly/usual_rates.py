"""Recognizes a positive rate that the models before the incumbent had, as after a sale.

See journal/bugs/sale-model-is-served-forever.md.
"""

from collections.abc import Sequence
from statistics import median

from msgspec.structs import replace

from scatterfit.config.nightly import RegistryConfig
from scatterfit.core.statistics import sum_statistics
from scatterfit.nightly.gate import Comparison
from scatterfit.nightly.registry import Registry, RegistryEntry
from scatterfit.protocol.outcome import read_evaluation
from scatterfit.protocol.run import Run

COMPARED_MODEL_COUNT = 28
MIN_USUAL_SHARE = 1 / 3
MIN_WEEKDAY_COUNT = 4
"""That share of those models must have the rate, on most days of the week."""


async def read_positive_rates(run: Run) -> dict[str, float]:
    """Return by label the rate that the model of `run` predicts without a forecast."""
    commit = await run.get_commit(run.topology.result_round_index)
    totals = sum_statistics(commit.manifest.history)
    heads = (await read_evaluation(run)).heads
    rates = {}
    for index, (name, head) in enumerate(zip(run.spec.job.data.label_names, heads, strict=False)):
        fit, sums = head.intercept, totals.select_head(index)
        level_ratio = fit.level_ratio if fit and fit.basis != "earlier weeks" else 1.0
        if sums.positive_weight_sum > 0:
            rates[name] = level_ratio * sums.positive_weight_sum / sums.weight_sum
    return rates


def find_usual_rate(
    config: RegistryConfig, entries: Sequence[RegistryEntry], name: str, rate: float
) -> float | None:
    """Return the rate of the label `name` near `rate`, if enough of `entries` have one."""
    entries = [entry for entry in entries if name in entry.positive_rates]
    low, high = rate / config.max_calibration_ratio, rate * config.max_calibration_ratio
    matches = [entry for entry in entries if low <= entry.positive_rates[name] <= high]
    weekdays = {entry.date.weekday() for entry in matches}
    if len(matches) < MIN_USUAL_SHARE * len(entries) or len(weekdays) < MIN_WEEKDAY_COUNT:
        return None
    return median(entry.positive_rates[name] for entry in matches)


async def restore_usual_levels(
    run: Run, registry: Registry, last_number: int, comparison: Comparison
) -> Comparison:
    """Give the incumbent the calibration of earlier models where only theirs fits the holdout."""
    config = run.spec.job.registry
    assert config is not None

    async def restore_level(name: str, head: Comparison) -> Comparison:
        calibration = head.incumbent.calibration
        max_ratio = config.max_incumbent_calibration_ratio
        if not calibration or 1 / max_ratio <= calibration <= max_ratio:
            return head
        entries = await registry.list_recent_entries(last_number, COMPARED_MODEL_COUNT)
        holdout_rate = entries[-1].positive_rates.get(name, 0.0) / calibration
        if usual_rate := find_usual_rate(config, entries, name, holdout_rate):
            incumbent = replace(head.incumbent, calibration=usual_rate / holdout_rate)
            return head._replace(incumbent=incumbent)
        return head

    first_name, *names = run.spec.job.data.label_names
    pairs = zip(names, comparison.further_labels, strict=True)
    further_labels = [head and await restore_level(name, head) for name, head in pairs]
    comparison = await restore_level(first_name, comparison)
    return comparison._replace(further_labels=tuple(further_labels))
