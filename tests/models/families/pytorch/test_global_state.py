import subprocess
import sys

import pytest

pytest.importorskip("torch")

# Two threads are in a `forward` that loads an export, whose builder needs the random state.
NESTED_BUILD_SCRIPT = """
import faulthandler, threading
from concurrent.futures import ThreadPoolExecutor
from scatterfit.models.families.pytorch import global_state as state

barrier = threading.Barrier(2)
settings = state.DEFAULT_SETTINGS | {"mha": False}

def run_forward(_):
    with state.apply_settings(settings):
        barrier.wait()
        with state.seed_random_state(0):
            assert state.read_settings() == settings
            with state.apply_settings(state.DEFAULT_SETTINGS, is_exclusive=True):
                assert state.read_settings() == state.DEFAULT_SETTINGS
        assert state.read_settings() == settings

expected = state.read_settings()
with state.apply_settings(settings):  # The first change of the settings imports modules.
    faulthandler.dump_traceback_later(20, exit=True)
list(ThreadPoolExecutor(2).map(run_forward, range(2)))
faulthandler.cancel_dump_traceback_later()
assert state.read_settings() == expected
"""


def test_two_modules_can_load_an_export_during_concurrent_calls():
    command = [sys.executable, "-c", NESTED_BUILD_SCRIPT]
    process = subprocess.run(command, capture_output=True, text=True, timeout=300)
    assert process.returncode == 0, process.stderr
