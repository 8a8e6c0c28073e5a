"""The gate judges the presence of a column by the counts of all training rows."""

import numpy as np
import pyarrow as pa
import pytest
from pyarrow import csv

import scatterfit
from tests.service.scheduling import test_registry as nights
from tests.service.scheduling.test_registry import platform  # noqa: F401 (a fixture)


def train_night(directory, platform, day, users, **data):  # noqa: F811
    rows = nights.create_rows(day).set_column(2, "user", pa.array(users))
    csv.write_csv(rows, directory / f"{nights.get_date(day)}.csv")
    job = nights.create_job(directory, day)
    job["data"] |= data
    return scatterfit.train(job, platform=platform).promotion


@pytest.mark.parametrize(
    ("lost_values", "data"),
    [(["", "null", "null"], {}), ([""], {"categorical": ["ad"], "crosses": [["ad", "user"]]})],
    ids=["null markers", "member of a cross"],
)
def test_lost_column_is_refused(tmp_path, platform, lost_values, data):  # noqa: F811
    first, second = (
        train_night(tmp_path, platform, day, np.resize(values, nights.ROW_COUNT), **data)
        for day, values in enumerate([["", "u1", "u2", "u3"], lost_values])
    )
    assert first.is_promoted
    assert not second.is_promoted
    assert "'user' is missing in 100.0%" in second.failures[-1]
    assert "the incumbent has 25.0%" in second.failures[-1]


def test_column_that_the_sample_lacks_is_not_refused(tmp_path, platform, monkeypatch):  # noqa: F811
    assert train_night(tmp_path, platform, 0, ["u1"] * nights.ROW_COUNT).is_promoted
    for name, value in {"SMALL_INPUT_SIZE": 0, "SAMPLE_COUNT": 1, "MAX_EFFORT": 1}.items():
        monkeypatch.setattr(f"scatterfit.data.sampling.sampler.{name}", value)
    users = np.where(np.arange(nights.ROW_COUNT) < nights.ROW_COUNT / 3, "u1", "")
    assert train_night(tmp_path, platform, 1, users).failures == ()
