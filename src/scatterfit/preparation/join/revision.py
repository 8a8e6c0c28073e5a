"""How the counts of the join change the description of the training input. Imports no kernel."""

from msgspec.structs import replace

from scatterfit.core.join_counts import JoinCounts
from scatterfit.core.rows import HeadSummary
from scatterfit.data.dataset import Dataset
from scatterfit.data.order.revision import InputRevision


def create_join_revision(train: Dataset, counts: JoinCounts) -> InputRevision:
    """Replace the sampled rates, from which version 0 has its biases, by the counted ones.

    The join knows neither weights, label columns nor the rows that a chain has trained on.
    """
    summary = train.summary
    config = train.config
    has_rates = not (config.weight or config.label_columns or summary.is_warm_start)
    labels = [counts.labels[name] for name in config.label_names] if has_rates else []
    if labels and labels[0].closed_row_count and not train.is_exact:
        row_count = max(label.closed_row_count for label in labels)
        heads = tuple(
            HeadSummary(
                label.closed_positive_count / max(1, label.closed_row_count),
                label.closed_row_count / row_count,
            )
            for label in labels
        )
        rate = heads[0].positive_rate
        summary = replace(summary, positive_rate=rate, heads=heads * (len(heads) > 1))
    return InputRevision(summary, train.order, counts, is_restart=False)
