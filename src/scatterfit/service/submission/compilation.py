"""Loads or compiles the input's kernels in a thread, and a model's kernels in a child process.

Numba compiles under a global lock, so threads cannot overlap the two. As a module, this is the
child, and its argument is the model type.
"""

import atexit
import subprocess
import sys
from concurrent.futures import Future, ThreadPoolExecutor, wait
from importlib import import_module

import msgspec

from scatterfit.config.model import ModelConfig
from scatterfit.models.interface.family import load_family

_processes: dict[str, subprocess.Popen[bytes]] = {}
_imports: list[Future[None]] = []


def start_imports(loads_kernels: bool = True) -> None:
    """Load the code of inspection while the emulator starts and the store lists the input."""

    def load_inspection() -> None:
        import_module("scatterfit.data.inspection.files")
        if loads_kernels:
            import_module("scatterfit.data.warmup").compile_kernels()

    import_module("botocore.session")  # Several threads use it.
    executor = ThreadPoolExecutor(1)
    _imports.append(executor.submit(load_inspection))
    executor.shutdown(wait=False)


def wait_for_imports() -> None:
    """Call this before importing Numba: threads that enter a package at once can deadlock."""
    wait(_imports)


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


def fill_kernel_cache(model: ModelConfig) -> None:
    """Compile what the cache lacks, so that the workers on this machine do not all compile it."""
    from scatterfit.data import warmup
    from scatterfit.models import factory

    warmup.compile_kernels()
    if not wait_for_compilation(model):
        factory.compile_kernels(model)


@atexit.register
def _stop_compilations() -> None:
    for process in _processes.values():
        process.kill()
        process.wait()


if __name__ == "__main__":
    from scatterfit.models.factory import compile_kernels

    compile_kernels(msgspec.convert({"type": sys.argv[1]}, ModelConfig))
