"""Few row groups are sampled only if they are alike."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from scatterfit.config.data import DataConfig
from scatterfit.core.rows import DEFAULT_OPTIONS
from scatterfit.data.inspection.files import inspect_samples
from scatterfit.data.sampling import sampler
from scatterfit.data.sources.listing import list_local_files
from scatterfit.data.sources.local import LocalStorage


@pytest.mark.parametrize(
    ("column", "row_filter", "is_alike"),
    [
        ("price", None, True),
        ("price", "price > 0.5", True),
        ("hour", None, False),
        ("price", "hour < 12", False),
    ],
)
def test_sample_grows_if_its_units_differ(column, row_filter, is_alike, monkeypatch):
    monkeypatch.setattr(sampler, "SMALL_INPUT_SIZE", 0)
    monkeypatch.setattr(sampler, "MAX_DOWNLOAD_SIZE", 0)
    random = np.random.default_rng(0)
    for index in range(96):
        columns = {"label": random.random(2000) < 0.1, "price": random.random(2000)}
        pq.write_table(pa.table(columns | {"hour": [index % 24] * 2000}), f"part-{index}")
    config = DataConfig(train=".", numeric=(column,), filter=row_filter)
    source = sampler.Sampler(list_local_files("."), LocalStorage())
    inspection = inspect_samples(source, config, DEFAULT_OPTIONS, 0, None)
    file_count = len({sample.file_index for sample in inspection.samples})
    assert file_count <= 14 if is_alike else file_count >= sampler.MIN_DRAW_COUNT
    expected_count = 96_000 if row_filter else 192_000
    assert inspection.dataset.summary.row_count == pytest.approx(expected_count, rel=0.1)
