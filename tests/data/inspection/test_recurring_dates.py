"""Files are read by date only if a full date recurs."""

import numpy as np
import pandas as pd
import pytest

import scatterfit


@pytest.mark.parametrize(
    ("template", "is_list", "is_reordered"),
    [
        ("region{}/2026-03-0{}.csv", False, True),
        ("region{}/2026-03-0{}.csv", True, True),
        ("2026-0{}/day_0{}.csv", False, False),
        ("week={}/day={}/part.csv", False, False),
    ],
)
def test_only_recurring_full_dates_change_the_order(tmp_path, template, is_list, is_reordered):
    random = np.random.default_rng(0)
    for first, second in np.ndindex(2, 3):
        path = tmp_path / "logs" / template.format(first + 1, second + 1)
        path.parent.mkdir(parents=True, exist_ok=True)
        rows = pd.DataFrame(random.integers(0, [2, 20], (500, 2)), columns=["label", "ad"])
        rows.to_csv(path, index=False)
    directory = tmp_path / "logs"
    data = {"train": sorted(directory.iterdir()) if is_list else directory, "categorical": ["ad"]}
    default, in_file_order = (
        scatterfit.train_reference({"data": data | keys}).model_digest
        for keys in ({}, {"shuffle": False})
    )
    assert (default != in_file_order) == is_reordered
