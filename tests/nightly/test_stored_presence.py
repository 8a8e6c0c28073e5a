"""An incumbent without exact counts has profiles, in which a kept null marker is a value."""

import pytest
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.job import Job
from scatterfit.config.nightly import RegistryConfig
from scatterfit.core.statistics import sum_statistics
from scatterfit.data.inspection.files import inspect_files
from scatterfit.data.inspection.profiling import add_profiles
from scatterfit.nightly.input_checks import describe_training_input, list_presence_failures
from tests.data.helpers import MemoryStorage
from tests.data.writers import encode_json_lines

SPARSE_VALUES = ["", "u1", *["NULL"] * 18]


def describe_night(values, has_counts):
    rows = [{"label": label, "user": value} for label in (0, 1) for value in values]
    rows *= 600 // len(rows)
    config = DataConfig(train=(), numeric=(), categorical=("user",))
    storage = MemoryStorage(encode_json_lines(rows))
    dataset = add_profiles(*inspect_files(storage.files, config, storage), None)
    history = [replace(sum_statistics([]), row_count=len(rows))]
    counts = {"user": sum(row["user"].startswith("u") for row in rows)}
    job = Job(data=replace(dataset.config, train=("logs",)))
    return describe_training_input(job, history, counts if has_counts else {})


@pytest.mark.parametrize(
    ("previous_values", "values", "is_refused"),
    [
        (SPARSE_VALUES, SPARSE_VALUES, False),
        (SPARSE_VALUES, [""], True),
        (["", "u1", "u2"], ["", "NULL", "NULL"], True),
    ],
)
def test_only_a_real_loss_of_values_is_refused(previous_values, values, is_refused):
    incumbent = describe_night(previous_values, has_counts=False)
    candidate = describe_night(values, has_counts=True)
    assert len(list_presence_failures(RegistryConfig(), candidate, incumbent)) == is_refused
