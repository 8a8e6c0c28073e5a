import numpy as np
import pandas as pd

import scatterfit

VALUES = {"gender": ["f", "m"], "store": ["001", "002"], "position": ["0", "1"], "app": ["true"]}


def test_columns_with_equal_canonical_text_report_their_own_values(tmp_path):
    random = np.random.default_rng(0)
    columns = VALUES | {"label": [0, 1], "ad": range(1000)}
    rows = pd.DataFrame({name: random.choice(values, 1000) for name, values in columns.items()})
    rows.to_csv(tmp_path / "rows.csv", index=False)
    data = {"train": tmp_path / "rows.csv", "categorical": ["ad"], "segments": list(VALUES)}
    result = scatterfit.train_reference({"data": data | {"holdout_fraction": 0.2}})
    expected = {(name, value) for name, values in VALUES.items() for value in values}
    assert {(segment.column, segment.value) for segment in result.segment_metrics} == expected
