"""The delta between two versions of a block.

The owner derives the next version by applying its own delta, as every replica does, so copies
stay identical under any encoding. A float32 delta holds the new values of all changed rows. A
quantized delta holds the most significant changes, and the owner carries the remainder.
"""

import math
from itertools import accumulate

import numpy as np

from scatterfit.exchange.columns import ColumnEncodings, EncodingSettings, Kind
from scatterfit.exchange.float32_rows import list_changed_rows, scatter_rows
from scatterfit.exchange.quantization import Fields
from scatterfit.exchange.sparse_rows import PayloadReader, RowCodec
from scatterfit.kernels.arrays import Floats
from scatterfit.kernels.decorators import kernel


class DeltaCodec:
    def __init__(self, encodings: ColumnEncodings, settings: EncodingSettings) -> None:
        self.row_codec = RowCodec(encodings, settings)
        self._settings = settings
        starts = accumulate((group.width for group in encodings), initial=0)
        groups = [
            (start, start + width, -1 if weight_column is None else weight_column)
            for (kind, width, weight_column), start in zip(encodings, starts, strict=False)
            if kind is not Kind.NON_NEGATIVE
        ]
        self._scored_groups = np.array(groups, np.int64).reshape(-1, 3)

    def encode_block(self, values: Floats, targets: Floats, description: str) -> bytes:
        """Return the block that takes `values` toward `targets`, which must be finite."""
        if self._settings.is_quantized:
            scores = np.empty(len(values), np.float32)
            _fill_scores(values, targets, self._scored_groups, scores)
            indices = np.flatnonzero(scores > self._find_threshold(scores)).astype(np.uint32)
            rows = targets.take(indices, axis=0) - values.take(indices, axis=0)
        else:
            indices = list_changed_rows(values.view(np.uint32), targets.view(np.uint32))
            rows = targets.take(indices, axis=0)
        return self.row_codec.encode_block(indices, rows, 0, description)

    def apply_block(self, table: Floats, reader: PayloadReader) -> None:
        """Advance the first columns of `table` by the next block."""
        if self._settings.is_quantized:
            self.row_codec.add_block(table, reader, self._settings.has_bfloat16_values)
        else:
            scatter_rows(table, *self.row_codec.read_float32_block(len(table), reader), False)

    def _find_threshold(self, scores: Floats) -> np.float32:
        """Return the largest score of a row that the delta omits."""
        omitted_count = len(scores) - math.ceil(len(scores) * self._settings.delta_row_fraction)
        if omitted_count <= 0:
            return np.float32(0)
        # The selection is several times slower among many equal scores.
        positive_scores = scores.compress(scores > 0)
        omitted_count -= len(scores) - len(positive_scores)
        if omitted_count < 0:
            return np.float32(0)
        positive_scores.partition(omitted_count)
        threshold = positive_scores[omitted_count]
        # Equal scores must not be omitted together forever.
        return max(np.nextafter(threshold, np.float32(0)), np.float32(0))


@kernel
def _fill_scores(values: Floats, targets: Floats, groups: Fields, scores: Floats) -> None:
    """Estimate the loss that each row's pending change is worth, up to a constant factor."""
    for row in range(len(values)):
        score = np.float32(0)
        for group in range(len(groups)):
            square_sum = np.float32(0)
            for column in range(np.uint32(groups[group, 0]), np.uint32(groups[group, 1])):
                change = targets[row, column] - values[row, column]
                square_sum += change * change
            weight_column = groups[group, 2]
            score += square_sum if weight_column < 0 else square_sum * targets[row, weight_column]
        scores[row] = score
