"""The metrics of a holdout. Imports no kernel."""

import msgspec


class Metrics(msgspec.Struct, frozen=True):
    """Weighted holdout metrics. A metric that the holdout does not define is None."""

    log_loss: float | None = None
    normalized_entropy: float | None = None
    auc: float | None = None
    calibration: float | None = None
    """The mean prediction divided by the click rate."""
    accuracy: float | None = None
    """For task `multiclass`, which also has `log_loss`."""
    rmse: float | None = None
    """For task `regression`, like `mae` and `r2`."""
    mae: float | None = None
    r2: float | None = None


class ReliabilityBin(msgspec.Struct, frozen=True, array_like=True):
    """Holdout rows with similar predictions."""

    row_count: int
    positive_count: int
    mean_prediction: float
    """Weighted, like `positive_rate` and unlike the counts."""
    positive_rate: float | None = None
    """None in what release 0.1.0 stored, where it follows from the counts."""
