"""The child process that compiles a model's kernels."""

import os
import subprocess
import sys

import psutil

START = """
from scatterfit.config.model import ModelConfig
from scatterfit.service.submission import compilation

model = ModelConfig(type="linear")
compilation.start_compilation(model)
"""


def run_script(text, **variables):
    command = [sys.executable, "-c", START + text]
    environment = os.environ | variables
    return subprocess.check_output(command, env=environment, text=True)


def test_parent_compiles_nothing_after_the_child():
    text = """
compilation.wait_for_compilation(model)
print(compilation._processes["linear"].returncode)
from scatterfit.models.factory import compile_kernels
compile_kernels(model)
"""
    output = run_script(text, NUMBA_DEBUG_CACHE="1")
    assert output.startswith("0\n")
    assert "data loaded" in output
    assert "data saved" not in output


def test_one_child_starts_and_ends_with_its_parent(tmp_path):
    text = """
import psutil
compilation.start_compilation(model)
print(*(child.pid for child in psutil.Process().children()))
"""
    (pid,) = run_script(text, NUMBA_CACHE_DIR=str(tmp_path)).split()
    assert not psutil.pid_exists(int(pid))
