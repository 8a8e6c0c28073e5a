"""The promotion gate: plain functions of a run's metrics."""

import math
from collections.abc import Iterator, Sequence
from statistics import fmean, stdev
from typing import NamedTuple

from scatterfit.config.data import DataConfig
from scatterfit.config.nightly import RegistryConfig
from scatterfit.core.labels import HeadEvaluation
from scatterfit.core.metrics import Metrics
from scatterfit.core.statistics import (
    Statistics,
    compute_late_entropy,
    select_head_history,
    sum_statistics,
)
from scatterfit.data.labels.maturity import has_window, list_delayed_labels
from scatterfit.protocol.manifest import Evaluation

MAX_NOISE_ALLOWANCE = 0.003
"""A small holdout, whose noise is larger, must not let a clearly worse model pass."""
MIN_AUC_MARGIN = 0.01
MAX_AUC_MARGIN = 0.03
"""Near a perfect AUC, an honest change can remove most of the remaining distance."""
MIN_DELAYED_POSITIVE_COUNT = 100
"""A night may train only the ends of windows, whose few events say nothing about the head."""


class Comparison(NamedTuple):
    """The metrics of two models on the same rows of the candidate's holdout."""

    candidate: Metrics
    incumbent: Metrics
    refitted_loss_ratio: float | None = None
    """The ratio of their log losses if each model has the best intercept for these rows."""
    standard_error: float = 0.0
    """That of a ratio of their log losses, from the sampling of the rows."""
    further_labels: "tuple[Comparison | None, ...]" = ()
    """For the candidate's other labels. None if the incumbent has no head for one."""
    refitted_loss_share: float = 1.0
    """The candidate's log loss with the best intercept over that with its own."""


def estimate_ratio_error(
    candidate_losses: Sequence[float | None], incumbent_losses: Sequence[float | None]
) -> float:
    """Return the standard error of the loss ratio, given the losses on equal groups of rows."""
    pairs = [
        (new, old)
        for new, old in zip(candidate_losses, incumbent_losses, strict=True)
        if new and old
    ]
    if len(pairs) < 2:
        return 0.0
    deviation = stdev(new - old for new, old in pairs)
    return deviation / math.sqrt(len(pairs)) / fmean(old for _, old in pairs)


def mark_evaluated_labels(data: DataConfig, evaluation: Evaluation) -> list[bool]:
    """Return False for each label whose held-out rows are all open."""
    return [
        head.metrics.log_loss is not None or not has_window(data, name)
        for name, head in zip(data.label_names, evaluation.heads, strict=True)
    ]


def list_label_failures(
    config: RegistryConfig,
    data: DataConfig,
    evaluation: Evaluation,
    history: Sequence[Statistics],
    comparison: Comparison | None,
) -> list[str]:
    """Apply `list_gate_failures` to each head. Without closed rows, only training decides."""
    names = data.label_names
    comparisons = [comparison, *comparison.further_labels] if comparison else [None] * len(names)
    return [
        f"label {names[index]!r}: {failure}" if len(names) > 1 else failure
        for index, has_holdout in enumerate(mark_evaluated_labels(data, evaluation))
        for failure in list_gate_failures(
            config,
            evaluation.heads[index],
            select_head_history(history, index),
            comparisons[index] if has_holdout else None,
            has_holdout,
            names[index] in list_delayed_labels(data),
        )
    ]


def list_gate_failures(
    config: RegistryConfig,
    evaluation: Evaluation | HeadEvaluation,
    history: Sequence[Statistics],
    comparison: Comparison | None,
    has_holdout: bool = True,
    is_delayed: bool = False,
) -> list[str]:
    """Return why the candidate must not be promoted. An empty list means that it passes."""
    metrics = evaluation.metrics
    totals = sum_statistics(history)
    rate = totals.positive_weight_sum / totals.weight_sum if totals.weight_sum else 0.0
    holdout_entropy = metrics.normalized_entropy
    if holdout_entropy and comparison:  # The check of the calibration judges the level.
        holdout_entropy *= comparison.refitted_loss_share
    checks = [
        ("holdout normalized entropy", holdout_entropy, "max_normalized_entropy"),
        (
            "holdout calibration ratio",
            _compute_calibration_ratio(evaluation, comparison),
            "max_calibration_ratio",
        ),
    ]
    checks = checks if has_holdout else []
    is_unchanged = evaluation.intercept is not None and history and not totals.row_count
    # The shards of a first round score their rows with the untrained model.
    has_few_events = is_delayed and totals.positive_count < MIN_DELAYED_POSITIVE_COUNT
    if len(history) != 1 and not is_unchanged and not has_few_events:
        entropy = compute_late_entropy(history)
        if is_delayed:  # A change shows only in its last rows, before the head has adapted to it.
            entropy = min(filter(None, (entropy, compute_late_entropy([totals]))), default=None)
        checks.insert(1, ("training normalized entropy", entropy, "max_normalized_entropy"))
    if comparison is None:
        checks.append(("training positive rate", rate, "max_first_positive_rate"))
    else:
        checks += _list_comparison_checks(config, comparison)
    return list(filter(None, (_describe_failure(config, *check) for check in checks)))


def _compute_calibration_ratio(
    evaluation: Evaluation | HeadEvaluation, comparison: Comparison | None
) -> float | None:
    """Return the candidate's calibration ratio beyond what the holdout's own level explains.

    A weekend holdout shifts the incumbent's calibration alike. Without an incumbent, periods of the
    training rows show which shifts are usual.
    """
    calibration = evaluation.metrics.calibration
    if comparison is not None:
        usual = [1.0, comparison.incumbent.calibration or 1.0]
    else:
        usual = [1.0, *(evaluation.intercept.calibration_range if evaluation.intercept else ())]
    return _get_ratio(calibration and calibration / min(max(calibration, min(usual)), max(usual)))


def exceeds_loss_ratio(config: RegistryConfig, comparison: Comparison) -> bool:
    """The intercept alone favors the model that has trained on more days like the holdout's."""
    max_ratio = config.max_log_loss_ratio + min(2 * comparison.standard_error, MAX_NOISE_ALLOWANCE)
    ratios = (_compute_loss_ratio(comparison), comparison.refitted_loss_ratio)
    return all(ratio is None or ratio > max_ratio for ratio in ratios)


def _compute_loss_ratio(comparison: Comparison) -> float | None:
    if comparison.candidate.log_loss is None or not comparison.incumbent.log_loss:
        return None
    return comparison.candidate.log_loss / comparison.incumbent.log_loss


def compute_auc_gain_share(old_auc: float, new_auc: float) -> float:
    """Return the gain relative to the largest possible one. See journal/implausible-gains.md."""
    distance = 1 - old_auc
    return (new_auc - old_auc) / (distance + min(max(distance / 2, MIN_AUC_MARGIN), MAX_AUC_MARGIN))


def _list_comparison_checks(
    config: RegistryConfig, comparison: Comparison
) -> Iterator[tuple[str, float | None, str]]:
    """A candidate fits labels that are wrong in both inputs. Only the incumbent shows that."""
    incumbent = comparison.incumbent
    if exceeds_loss_ratio(config, comparison):
        loss_ratio = _compute_loss_ratio(comparison)
        yield "holdout log loss relative to the incumbent", loss_ratio, "max_log_loss_ratio"
    if comparison.candidate.auc is not None and incumbent.auc is not None:
        yield (
            f"AUC rose from {incumbent.auc:.4f} to {comparison.candidate.auc:.4f}, as if a feature "
            "leaked the label: its share of the possible gain",
            compute_auc_gain_share(incumbent.auc, comparison.candidate.auc),
            "max_auc_gain_share",
        )
    yield "incumbent's AUC on this holdout", incumbent.auc, "min_incumbent_auc"
    yield (
        "incumbent's calibration ratio on this holdout",
        _get_ratio(incumbent.calibration),
        "max_incumbent_calibration_ratio",
    )


def _describe_failure(
    config: RegistryConfig, description: str, value: float | None, key: str
) -> str | None:
    bound = getattr(config, key)
    if value is None:
        return f"the {description} is undefined, because the labels lack a class"
    if value >= bound if key.startswith("min_") else value <= bound:
        return None
    return f"the {description} is {value:.4f}, and registry.{key} = {bound:g}"


def _get_ratio(calibration: float | None) -> float | None:
    """Return the factor, at least 1, between the mean prediction and the positive rate."""
    if calibration is None:
        return None
    return max(calibration, 1 / calibration) if calibration else math.inf
