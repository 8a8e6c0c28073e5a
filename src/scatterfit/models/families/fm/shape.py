"""The columns of a hashed model's table. Imports no kernel."""

from dataclasses import dataclass

from scatterfit.config.model import DEFAULT_RANK
from scatterfit.exchange.columns import ColumnEncodings, ColumnGroup, Kind

CACHE_LINE_COLUMN_COUNT = 16


@dataclass(frozen=True)
class RowShape:
    """The float32 columns of one hash bucket: parameters, accumulators, round curvatures, padding.

    The parameters are the linear weight, then the factors. These two parameter groups each have
    one AdaGrad accumulator and one round curvature. The *values* of a hash bucket, which belong to
    a version, are its parameters and accumulators. All other columns are 0 outside of training.
    """

    parameter_count: int
    group_count: int
    column_count: int
    """Whole cache lines, or a divisor of one. The last column is the undo log's."""
    min_column_count: int
    """Without a column of the undo log's own."""

    def get_column_count(self, is_bfloat16: bool, is_sequential: bool) -> int:
        """The undo log is inline for bfloat16, and a sequential learner has no round curvatures."""
        return self.min_column_count if is_bfloat16 or is_sequential else self.column_count

    @property
    def is_specialized(self) -> bool:
        """Whether the kernels have this width as a constant. Only they support an inline log."""
        return self.parameter_count in (LINEAR_WIDTH, FM_WIDTH)

    @property
    def value_count(self) -> int:
        return self.parameter_count + self.group_count

    @property
    def value_encodings(self) -> ColumnEncodings:
        accumulator = self.parameter_count
        groups = (
            ColumnGroup(Kind.SIGNED, 1, accumulator),
            ColumnGroup(Kind.VECTOR, self.parameter_count - 1, accumulator + 1),
        )
        return (*groups[: self.group_count], ColumnGroup(Kind.NON_NEGATIVE, self.group_count))


def create_fm_shape(rank: int) -> RowShape:
    used_count = rank + 6  # The linear weight, 2 accumulators, 2 round curvatures, the undo log.
    column_count = -(-used_count // CACHE_LINE_COLUMN_COUNT) * CACHE_LINE_COLUMN_COUNT
    return RowShape(1 + rank, 2, column_count, column_count)


FM_SHAPE = create_fm_shape(DEFAULT_RANK)
LINEAR_SHAPE = RowShape(parameter_count=1, group_count=1, column_count=4, min_column_count=3)
ROW_SHAPES = {"fm": FM_SHAPE, "linear": LINEAR_SHAPE}

# Kernels cannot read the attributes of a `RowShape`. The round curvatures follow the values.
FM_WIDTH = FM_SHAPE.parameter_count
FM_VALUE_COUNT = FM_SHAPE.value_count
LINEAR_WIDTH = LINEAR_SHAPE.parameter_count
LINEAR_VALUE_COUNT = LINEAR_SHAPE.value_count
