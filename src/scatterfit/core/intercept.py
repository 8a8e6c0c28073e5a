"""The result of a run's last step, which fits the model's intercept. Imports no kernel."""

from collections.abc import Sequence
from typing import Literal

import msgspec

InterceptBasis = Literal[
    "all rows", "mature rows", "last rows", "holdout", "earlier weeks", "the base", "open rows"
]


class InterceptFit(msgspec.Struct, frozen=True, kw_only=True):
    """How the final model differs from the last version. A calibration of 1 is ideal."""

    offset: float
    """Added to every logit."""
    basis: InterceptBasis
    """The rows whose click rate the model predicts: all training rows, those whose labels are
    complete, the last ones, the open ones or the holdout, or the next day as earlier weeks
    forecast it."""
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
        if self.basis == "the base":
            return f"{self.offset:+.3f} as in the base"
        text = f"{self.offset:+.3f} to fit {self.basis}; calibration before: "
        text += f"{self.training_calibration_before:.3f} on the training rows"
        if self.holdout_calibration_before is not None:
            text += f", {self.holdout_calibration_before:.3f} on the holdout"
        return text


def create_inherited_fit(offset: float) -> InterceptFit:
    """Return the fit of a head whose new rows lack a class, given the `offset` of its base."""
    return InterceptFit(
        offset=offset,
        basis="the base",
        training_calibration_before=1.0,
        holdout_calibration_before=None,
        calibration_range=(1.0, 1.0),
    )


def join_fits(
    first: InterceptFit | None, others: Sequence[InterceptFit | None]
) -> InterceptFit | None:
    """Return `first` with `further_offsets`. Of several heads, each has a fit."""
    offsets = tuple(fit.offset for fit in others if fit)
    return first and msgspec.structs.replace(first, further_offsets=offsets)
