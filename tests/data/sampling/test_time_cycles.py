"""The last bin of a timestamp, in every format and in the hashing reference."""

import msgspec
import numpy as np
import pandas as pd
import pytest

from scatterfit.config.data import DataConfig
from scatterfit.data.features.bins import hash_numeric_field
from scatterfit.data.inspection.files import inspect_files
from tests.data.features.test_canonical_values import SPECIFICATION
from tests.data.helpers import MemoryStorage

DAY = 86_400
START = 20_000 * DAY


def inspect_times(times, file_format="parquet"):
    """Return the field of a numeric column, and the hashes that its decoder computes."""
    rows = pd.DataFrame({"label": np.arange(len(times)) % 2, "time": times})
    content = rows.to_parquet() if file_format == "parquet" else rows.to_csv(index=False).encode()
    storage = MemoryStorage(content)
    dataset, batch = inspect_files(storage.files, DataConfig(train=(), numeric=("time",)), storage)
    return dataset.config.features.fields[0], batch.hashes[:, 0].tolist()


def draw_times(day_count):
    return START + np.random.default_rng(0).integers(0, day_count * DAY, 5000)


@pytest.mark.parametrize(
    ("day_count", "bin_count"), [(1, 24), (7, 24), (14, 168), (28, 168), (90, 168), (1000, 1)]
)
def test_later_times_have_only_trained_bins(day_count, bin_count):
    field, hashes = inspect_times(draw_times(day_count))
    later_times = START + DAY * day_count + 3600.0 * np.arange(1000)
    later_hashes = hash_numeric_field(field, later_times).tolist()
    assert len(set(later_hashes)) == bin_count
    assert later_hashes[bin_count:] == later_hashes[:-bin_count]
    assert set(later_hashes) <= set(hashes)


def test_old_times_keep_their_quantiles():
    assert len(set(inspect_times(draw_times(1000))[1])) >= 30


@pytest.mark.parametrize("file_format", ["csv", "parquet"])
@pytest.mark.parametrize("time_unit", [1, 10**3, 10**9])
def test_hours_start_exactly_and_follow_the_reference(file_format, time_unit):
    edges = [0, START + 3599, START + 3600, START + 7199]
    times = time_unit * np.append(edges, draw_times(14))
    field, hashes = inspect_times(times, file_format)
    assert hashes.count(hashes[0]) == 1
    assert hashes[1] != hashes[2] == hashes[3]
    description = msgspec.to_builtins(field)
    assert hashes == [SPECIFICATION["hash_field"](description, str(time)) for time in times]
