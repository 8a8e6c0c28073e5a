"""The parameters of synthetic retail logs. Importing this module does not import NumPy."""

from scatterfit.config.section import ConfigSection
from scatterfit.synthetic.workload import check_range


class RetailWorkload(ConfigSection, frozen=True, kw_only=True):
    """Ad impressions of a shop, as nested Parquet. The truth is not a factorization machine."""

    seed: int = 0
    """Selects the true model and the rows."""
    day_count: int = 7
    """The number of days with training rows, from 1 to 365. The holdout is the day after them."""
    negative_rate: float = 1.0
    """The fraction of the training rows without a click that is kept, from 0.01 to 1. Each kept
    one has the inverse as its `weight`. The holdout is never downsampled."""

    def __post_init__(self) -> None:
        check_range("seed", self.seed, 0, 2**32 - 1)
        check_range("day_count", self.day_count, 1, 365)
        check_range("negative_rate", self.negative_rate, 0.01, 1)
