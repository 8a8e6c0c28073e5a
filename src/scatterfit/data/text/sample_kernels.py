"""The kernel that fills `RowBatch.value_samples` for a `TextParser`."""

import numpy as np
from numpy import uint64
from numpy.typing import NDArray

from scatterfit.data.features.column_kernels import CACHE_SIZE, record_token
from scatterfit.data.text.field_kernels import Workspace, get_token, split_block
from scatterfit.data.text.text_kernels import BLOCK_ROW_COUNT, ROW_TOO_LONG, STOPPED, VALID, Dialect
from scatterfit.kernels.decorators import kernel


@kernel
def classify_rows(
    text: NDArray[np.uint8],
    stop: int,
    dialect: Dialect,
    workspace: Workspace,
    records: NDArray[uint64],
) -> NDArray[np.int64]:
    """Like `classify_strings` for each field of padded text. Return the record count of each.

    A numeric field is classified only until it has `BLOCK_ROW_COUNT` records.
    """
    caches = np.zeros((len(records), CACHE_SIZE), uint64)
    counts = np.zeros(len(records), np.int64)
    status = VALID
    offset = 0
    while status not in (STOPPED, ROW_TOO_LONG):
        status, row_count, _ = split_block(
            text, offset, stop, BLOCK_ROW_COUNT + 1, True, dialect, workspace
        )
        for index, token_index in enumerate(workspace.token_indices):
            cache = caches[index]
            output = records[index]
            is_complete = index < workspace.numeric_count and counts[index] >= BLOCK_ROW_COUNT
            for row in range(0 if is_complete else row_count):
                start, end = get_token(workspace.separators, token_index, row)
                counts[index] = record_token(start, end, cache, output, counts[index])
        offset = workspace.row_offsets[row_count, int(status != VALID)]
    return counts
