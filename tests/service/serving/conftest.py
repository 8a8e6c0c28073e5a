"""An emulator and an export that the tests of a module share."""

import pytest

from scatterfit.emulator.launcher import open_local_emulator
from tests.released.sample_store import EMULATOR
from tests.service.serving.logs import export_model


@pytest.fixture(scope="module")
def platform(tmp_path_factory):
    with open_local_emulator(tmp_path_factory.mktemp("emulator"), EMULATOR) as platform:
        yield platform


@pytest.fixture(scope="module")
def model_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("model")
    export_model(directory)
    return directory
