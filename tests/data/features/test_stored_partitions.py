"""A partition column has the same categories whether or not its files also store it."""

from pathlib import Path

import numpy as np
import polars as pl
import pyarrow.parquet as pq
import pytest

from tests.service.serving.logs import export_model


def create_frame(values, dtype=pl.String):
    random = np.random.default_rng(0)
    indices = random.integers(len(values), size=900)
    labels = random.random(900) < 0.1 + 0.3 * indices
    regions = pl.Series([values[index] for index in indices], dtype=dtype)
    return pl.DataFrame({"region": regions, "ad": random.integers(9, size=900), "label": labels})


def count_categories(source, values):
    data = {"train": source, "numeric": [], "categorical": ["region", "ad"], "shuffle": True}
    return len(set(export_model("model", data).predict({"region": values, "ad": 1})))


@pytest.mark.parametrize("dtype", [pl.String, pl.Categorical])
@pytest.mark.parametrize("values", [["NA", "EU", None], ["01234", "1234", "7"], ["2.1", "2.10"]])
def test_partitions_of_polars_have_the_categories_of_one_file(values, dtype):
    frame = create_frame(values, dtype)
    frame.write_parquet("one.parquet")
    frame.write_parquet("stored", partition_by="region")
    pq.write_to_dataset(frame.cast({"region": pl.String}).to_arrow(), "omitted", ["region"])
    for source in ("one.parquet", "omitted", "stored"):
        assert count_categories(source, values) == len(values), source


def test_files_whose_directory_does_not_spell_their_values_are_separate_writers():
    for index, values in enumerate([["7", "8"], ["7.0", "8.0"]]):
        Path(f"logs/region={index}").mkdir(parents=True)
        create_frame(values).write_parquet(f"logs/region={index}/rows.parquet")
    assert count_categories("logs", ["7", "7.0", "8", "8.0"]) == 2
