"""The loss curve and the reliability diagram."""

import math
from xml.etree.ElementTree import Element

from scatterfit.core.metrics import ReliabilityBin
from scatterfit.core.statistics import select_head_history
from scatterfit.service.report.history import RunHistory
from scatterfit.service.report.markup import Axis, Chart, create_legend, create_note

WIDTH = 500
HEIGHT = 320
Z_SCORE = 1.96


def draw_loss_curve(history: RunHistory, label_index: int = 0) -> list[Element]:
    status = history.status
    rounds = select_head_history(
        history.manifests[-1].history if history.manifests else (), label_index
    )
    parts = enumerate(rounds, start=status.version - len(rounds) + 1)
    points = [(index, part.loss_sum / part.weight_sum) for index, part in parts if part.weight_sum]
    if not points:
        return [create_note("No round has been committed.")]
    holdout_loss = (
        [*status.labels.values()][label_index].metrics.log_loss if status.labels else None
    )
    values = [loss for _, loss in points] + ([] if holdout_loss is None else [holdout_loss])
    padding = 0.08 * (max(values) - min(values)) or 0.01
    x_axis = Axis("round", 0.5, status.round_count + 0.5, min_step=1)
    chart = Chart(x_axis, Axis("loss", min(values) - padding, max(values) + padding), WIDTH, HEIGHT)
    legend = {"Each row, before training on it": "compute"}
    if holdout_loss is not None:
        chart.add_line([(x_axis.start, holdout_loss), (x_axis.end, holdout_loss)], "dashed upload")
        legend["Holdout, final model"] = "upload"
    chart.add_line(points, "compute")
    for index, loss in points:
        chart.add_point(index, loss, "compute", f"round {index}: {loss:.5f}")
    return [chart.element, create_legend(legend)]


def draw_reliability_diagram(history: RunHistory, label_index: int = 0) -> list[Element]:
    evaluation = history.manifests[-1].evaluation if history.manifests else None
    if evaluation is None or not (bins := evaluation.heads[label_index].reliability):
        return [create_note("This needs a finished run with a holdout and a binary label.")]
    intervals = list(map(_compute_interval, bins))
    end = 1.05 * max(bins[-1].mean_prediction, *(high for _, high in intervals))
    chart = Chart(
        Axis("predicted probability", 0, end), Axis("positive rate", 0, end), WIDTH, HEIGHT
    )
    chart.add_line([(0, 0), (end, end)], "dashed other")
    for part, interval in zip(bins, intervals, strict=True):
        prediction = part.mean_prediction
        rate = _get_positive_rate(part)
        chart.add_line([(prediction, bound) for bound in interval], "compute")
        title = f"{part.row_count:,} rows: predicted {prediction:.4f}, observed {rate:.4f}"
        chart.add_point(prediction, rate, "compute", title)
    legend = {"Holdout deciles, 95% intervals": "compute", "Perfect calibration": "other"}
    return [chart.element, create_legend(legend)]


def _get_positive_rate(part: ReliabilityBin) -> float:
    rate = part.positive_rate
    return part.positive_count / part.row_count if rate is None else rate


def _compute_interval(part: ReliabilityBin) -> tuple[float, float]:
    """Scale the odds of the unweighted interval. This is exact if each label has one weight."""
    low, high = _compute_wilson_interval(part.positive_count, part.row_count)
    rate = _get_positive_rate(part)
    if not 0 < rate < 1:
        return min(low, rate), max(high, rate)
    factor = rate / (1 - rate) * (part.row_count - part.positive_count) / part.positive_count
    return factor * low / (factor * low + 1 - low), factor * high / (factor * high + 1 - high)


def _compute_wilson_interval(positive_count: int, row_count: int) -> tuple[float, float]:
    variance = positive_count * (row_count - positive_count) / row_count
    center = positive_count + Z_SCORE**2 / 2
    radius = Z_SCORE * math.sqrt(variance + Z_SCORE**2 / 4)
    return (center - radius) / (row_count + Z_SCORE**2), (center + radius) / (
        row_count + Z_SCORE**2
    )
