"""The parameters of synthetic click logs. Importing this module does not import Numba."""

from typing import Literal

from scatterfit.config.section import ConfigSection
from scatterfit.errors import InvalidJobError


class Workload(ConfigSection, frozen=True, kw_only=True):
    """A distribution of rows. A value outside its range raises `InvalidJobError`."""

    seed: int = 0
    """Selects the true model and the rows."""
    numeric_field_count: int = 13
    """The number of integer columns."""
    categorical_field_count: int = 26
    """The number of hexadecimal columns. Both counts must add up to between 5 and 40."""
    click_rate: float = 0.034
    """The expected fraction of positive training rows, from 0.001 to 0.25."""
    skew: float = 1.1
    """The Zipf exponent of the categorical values, from 0 (uniform) to 2."""
    correlation: float = 0.75
    """The fraction of fields that are attributes of a user, an ad or a page, from 0 to 1."""
    drift: float = 0.0
    """From 0 (stationary) to 1 (all linear weights and all ads change during the period)."""
    row_order: Literal["time", "campaign"] = "time"
    """The sort key of the training rows."""

    def __post_init__(self) -> None:
        check_range("seed", self.seed, 0, 2**32 - 1)
        check_range("numeric_field_count", self.numeric_field_count, 0, 40)
        check_range("categorical_field_count", self.categorical_field_count, 0, 40)
        check_range("numeric_field_count + categorical_field_count", self.field_count, 5, 40)
        check_range("click_rate", self.click_rate, 0.001, 0.25)
        check_range("skew", self.skew, 0, 2)
        check_range("correlation", self.correlation, 0, 1)
        check_range("drift", self.drift, 0, 1)
        if self.row_order not in ("time", "campaign"):
            raise InvalidJobError(f"row_order must be 'time' or 'campaign', got {self.row_order!r}")

    @property
    def field_count(self) -> int:
        """The number of columns after the label."""
        return self.numeric_field_count + self.categorical_field_count


def check_range(name: str, value: float, minimum: float, maximum: float) -> None:
    """Raise `InvalidJobError` unless `minimum <= value <= maximum`."""
    if not minimum <= value <= maximum:
        raise InvalidJobError(f"{name} must be between {minimum} and {maximum}, got {value}")
