"""Which files of a night its base has already trained on."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from scatterfit.config.job import load_job
from scatterfit.core.input_files import InputFile
from scatterfit.nightly.warm_start import find_shared_files
from scatterfit.service.preparation.inputs import inspect_inputs
from tests.jobs import write_job


@pytest.mark.parametrize(
    ("base_directory", "directory", "etag"),
    [("/logs", "/jobs/../logs", ""), ("s3://logs", "s3://logs", "restored")],
)
def test_range_shares_a_file_under_another_spelling_or_etag(
    tmp_path, base_directory, directory, etag
):
    inputs = asyncio.run(inspect_inputs(load_job(write_job(tmp_path, 200)), None))
    base_files = tuple(InputFile(f"{base_directory}/{day}", 9, etag="original") for day in (1, 2))
    inputs = replace(inputs, train=replace(inputs.train, files=base_files))
    base = SimpleNamespace(spec=SimpleNamespace(inputs=msgspec.json.encode(inputs)))
    files = [InputFile(f"{directory}/{day}", 9, etag=etag) for day in (2, 3)]
    assert find_shared_files(files, base) == {0}
