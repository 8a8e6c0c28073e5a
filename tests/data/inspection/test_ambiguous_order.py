import numpy as np
import pytest
from msgspec.structs import replace

from tests.data.inspection.test_order_choice import CONFIG, generate_rows, inspect_rows, split_rows


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the same rows may be sorted by that feature"
)
def test_feature_with_the_current_release_under_any_name_keeps_file_order():
    rows = generate_rows()
    rows = np.column_stack([rows, 5 * np.arange(len(rows)) // len(rows)])
    config = replace(CONFIG, categorical=(*CONFIG.categorical, "ranker"))
    dataset, _ = inspect_rows(split_rows(rows, "part-{}", file_count=10), config=config)
    assert not dataset.order.is_mixed
