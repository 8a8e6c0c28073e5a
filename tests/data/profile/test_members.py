"""The profile's path from the tasks to the result and the export."""

import dataclasses

import numpy as np
import pyarrow as pa
import pytest
from pyarrow import csv

import scatterfit
from scatterfit.data.formats.text.cursor import TextCursor
from scatterfit.data.profile import members
from scatterfit.data.profile.interface import ProfileMember
from scatterfit.errors import InvalidInputError
from tests.jobs import INSTANT_EMULATOR

ROW_COUNT = 3000


class ObservationCounter:
    total = 0

    def add_rows(self, batch):
        self.total += sum(item for item in batch.observations if isinstance(item, int))

    def get_value(self):
        return self.total


class DecodedRows(ProfileMember):
    name = "decoded_row_count"
    value_type = int

    def create_counter(self, task):
        return ObservationCounter()

    def merge_values(self, values):
        return sum(values)


@pytest.fixture
def job(tmp_path):
    indices = np.arange(ROW_COUNT)
    columns = {
        "label": indices % 2,
        "ad": indices,
        "price": pa.array(indices, mask=indices % 3 > 0),
    }
    csv.write_csv(pa.table(columns), tmp_path / "logs.csv")
    return {
        "data": {"train": tmp_path / "logs.csv", "categorical": ["ad"], "numeric": ["price"]},
        "model": {"parameter_count": 40_000},
        "training": {"shard_count": 2, "round_count": 4, "epoch_count": 2},
        "emulator": INSTANT_EMULATOR,
    }


def test_workers_and_reference_export_the_same_profile(job, tmp_path):
    scatterfit.train(job, output_directory=tmp_path / "workers")
    scatterfit.train_reference(job, output_directory=tmp_path / "reference")
    profile = scatterfit.load_model(tmp_path / "workers").description.profile
    assert profile["present_counts"] == {"ad": ROW_COUNT, "price": ROW_COUNT // 3}
    assert profile == scatterfit.load_model(tmp_path / "reference").description.profile


@pytest.mark.parametrize("is_small", [False, True])
@pytest.mark.parametrize("settings", [{}, {"shuffle": True, "holdout_fraction": 0.2}])
def test_each_observation_is_counted_once(job, tmp_path, monkeypatch, is_small, settings):
    def read_observed_rows(cursor, start, end, read_rows=TextCursor.read_rows):
        for batch in read_rows(cursor, start, end):
            yield dataclasses.replace(batch, observations=(batch.row_count,))

    monkeypatch.setattr(TextCursor, "read_rows", read_observed_rows)
    monkeypatch.setattr(members, "MEMBERS", [DecodedRows()])
    if not is_small:
        monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    job["data"] |= settings
    scatterfit.train_reference(job, output_directory=tmp_path / "model")
    profile = scatterfit.load_model(tmp_path / "model").description.profile
    assert profile == {"decoded_row_count": ROW_COUNT}


def test_a_member_can_refuse_the_input(job, monkeypatch):
    class Refusal(DecodedRows):
        def finish_value(self, value, run):
            raise InvalidInputError(f"refused after {len(run.history)} rounds")

    monkeypatch.setattr(members, "MEMBERS", [Refusal()])
    with pytest.raises(InvalidInputError, match="refused after 4 rounds"):
        scatterfit.train_reference(job)
