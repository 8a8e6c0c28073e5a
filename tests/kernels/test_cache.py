import os
import subprocess
import sys

import pytest

SOURCES = {
    "__init__": "",
    "constants": "OFFSET = 1\n",
    "helper": """
from scatterfit.kernels.decorators import inline_kernel
from example import (
    constants,
)

@inline_kernel
def add_offset(value):
    return value + constants.OFFSET
""",
    "main": """
from scatterfit.kernels.decorators import kernel
from example.helper import add_offset

@kernel
def compute_result(value):
    return 10 * add_offset(value)
""",
    "arrays": """
import numpy as np
from scatterfit.kernels.decorators import kernel

@kernel
def create_ones(count):
    if count < 0:
        raise IndexError("count is negative")
    return np.ones(count, np.int64)
""",
    "callers": """
from scatterfit.kernels.decorators import kernel
from example.arrays import create_ones
from example.main import compute_result

@kernel
def add_results():
    return create_ones(3).sum() + compute_result(1)
""",
}
SCRIPT = """
from example.main import compute_result
{statement}
print(compute_result(1), len(compute_result.stats.cache_hits))
"""
CALL_ARRAY_KERNEL = """
from example.arrays import create_ones
try:
    create_ones(-1)
except IndexError:
    print(create_ones(3).sum())
"""
CALL_CALLER = """
from example.callers import add_results
print(add_results(), len(add_results.stats.cache_hits))
"""
REQUIRE_NO_REGISTRIES = """
import sys
assert "numba.np.linalg" not in sys.modules, "the compiler registries were imported"
"""
REFUSE_WRITES = """
import sys
def refuse_writes(event, arguments):
    if event == "os.mkdir" or event == "open" and set(arguments[1] or "w") & set("wax+"):
        raise OSError(30, "Read-only file system")
sys.addaudithook(refuse_writes)
"""


@pytest.fixture
def run_kernel(tmp_path):
    """Return a function that gives the result and the number of cache hits in a new process."""
    (tmp_path / "example").mkdir()
    for name, source in SOURCES.items():
        (tmp_path / "example" / f"{name}.py").write_text(source)

    def run_process(statement="", prefix=""):
        variables = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path / "cache")}
        command = [sys.executable, "-B", "-c", prefix + SCRIPT.format(statement=statement)]
        output = subprocess.check_output(command, cwd=tmp_path, env=variables, timeout=120)
        return tuple(map(int, output.split()))

    return run_process


def test_edit_to_an_indirect_import_invalidates_the_kernel(run_kernel, tmp_path):
    assert [run_kernel(), run_kernel()] == [(20, 0), (20, 1)]
    (tmp_path / "example" / "constants.py").write_text("OFFSET = 2\n")
    assert run_kernel() == (30, 0)
    assert len(list(tmp_path.glob("cache/*/*.nbc"))) == 1


def test_kernel_is_not_saved_if_a_source_changed_after_the_import(run_kernel, tmp_path):
    assert run_kernel("open('example/constants.py', 'w').write('OFFSET = 2')") == (20, 0)
    assert not list(tmp_path.glob("cache/*/*"))


def test_read_only_cache_is_used_and_a_miss_is_compiled(run_kernel):
    assert [run_kernel(prefix=REFUSE_WRITES), run_kernel()] == [(20, 0), (20, 0)]
    assert run_kernel(prefix=REFUSE_WRITES) == (20, 1)


def test_edit_to_a_module_that_is_not_imported_keeps_the_kernel(run_kernel, tmp_path):
    run_kernel()
    (tmp_path / "example" / "callers.py").write_text("")
    assert run_kernel() == (20, 1)


def test_loading_skips_the_compiler_registries(run_kernel):
    """The kernels allocate, return an array and raise, which needs Numba's runtime."""
    assert run_kernel(CALL_ARRAY_KERNEL) == (3, 20, 0)
    assert run_kernel(CALL_ARRAY_KERNEL + REQUIRE_NO_REGISTRIES) == (3, 20, 1)


def test_loaded_kernel_is_linked_into_a_new_kernel(run_kernel):
    run_kernel(CALL_ARRAY_KERNEL)
    assert run_kernel(CALL_ARRAY_KERNEL + CALL_CALLER) == (3, 23, 0, 20, 1)
    assert run_kernel(CALL_CALLER) == (23, 1, 20, 1)
