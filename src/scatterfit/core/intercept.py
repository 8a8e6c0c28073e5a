"""The result of a run's last step, which fits the model's intercept. Imports no kernel."""

from collections.abc import Sequence
from typing import Literal

import msgspec

InterceptBasis = Literal[
    "all rows", "mature rows", "last rows", "holdout", "earlier weeks", "no rows"
]


class InterceptFit(msgspec.Struct, frozen=True, kw_only=True):
    """How the final model differs from the last version. A calibration of 1 is ideal."""

    offset: float
    """Added to every logit."""
    basis: InterceptBasis
    """The rows whose click rate the model predicts: all training rows, those whose labels are
    complete, the last ones or the holdout, or the next day as earlier weeks forecast it."""
    training_calibration_before: float
    """The mean prediction over the click rate on the training rows, without `offset`."""
    holdout_calibration_before: float | None
    """The same on the holdout. `metrics.calibration` is the value with `offset`."""
    calibration_range: tuple[float, float]
    """The extreme calibrations with `offset` on periods of the training rows, without noise."""
    level_ratio: float = 1.0
    """The click rate that the model predicts over that of its mature training rows."""
    further_offsets: tuple[float, ...] = ()
    """Those of the other labels. All other fields describe the first label."""

    @property
    def offsets(self) -> tuple[float, ...]:
        return self.offset, *self.further_offsets

    def format_outcome(self) -> str:
        text = f"{self.offset:+.3f} to fit {self.basis}; calibration before: "
        text += f"{self.training_calibration_before:.3f} on the training rows"
        if self.holdout_calibration_before is not None:
            text += f", {self.holdout_calibration_before:.3f} on the holdout"
        return text


def join_fits(
    first: InterceptFit | None, others: Sequence[InterceptFit | None]
) -> InterceptFit | None:
    """Return `first` with `further_offsets`. A head without a fit has the offset 0."""
    if not (first or any(others)):
        return None
    first = first or InterceptFit(
        offset=0.0,
        basis="no rows",
        training_calibration_before=1.0,
        holdout_calibration_before=None,
        calibration_range=(1.0, 1.0),
    )
    offsets = tuple(fit.offset if fit else 0.0 for fit in others)
    return msgspec.structs.replace(first, further_offsets=offsets)
