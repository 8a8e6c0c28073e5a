"""Compiles a model's kernels in a child process while the client compiles the input's kernels.

Numba compiles under a global lock, so threads cannot overlap the two. As a module, this is the
child, and its argument is the model type.
"""

import atexit
import subprocess
import sys

import msgspec

from scatterfit.config.model import ModelConfig
from scatterfit.models.family import load_family

_processes: dict[str, subprocess.Popen[bytes]] = {}


def start_compilation(model: ModelConfig) -> None:
    """Start filling the kernel cache, at most once per process and model type.

    A family with a slow import, such as that of PyTorch, would delay every later run in the child.
    """
    if model.type in _processes or not load_family(model).has_fast_import:
        return
    command = [sys.executable, "-P", "-m", __name__, model.type]
    _processes[model.type] = subprocess.Popen(
        command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )


def wait_for_compilation(model: ModelConfig) -> bool:
    """Wait for the child, and return whether there was one that succeeded."""
    process = _processes.get(model.type)
    return process is not None and process.wait() == 0


@atexit.register
def _stop_compilations() -> None:
    for process in _processes.values():
        process.kill()
        process.wait()


if __name__ == "__main__":
    from scatterfit.models.factory import compile_kernels

    compile_kernels(msgspec.convert({"type": sys.argv[1]}, ModelConfig))
