# mypy: allow-subclassing-any
"""What the cache stores of a compiled kernel, so that loading it does no compiler work.

`journal/cold-start.md` has the gain of each difference from Numba's own format.
"""

import functools
from typing import Any

from llvmlite import binding
from numba.core import caching
from numba.core.runtime import _nrt_python


@functools.cache
def _register_runtime_symbols() -> None:
    """Let kernels call the C functions of Numba's runtime.

    `rtsys.initialize` would also compile the runtime's other functions, which each kernel contains.
    """
    for name, address in _nrt_python.c_helpers.items():
        binding.add_symbol(name if name.startswith("_") else f"NRT_{name}", address)


class KernelFormat(caching.CompileResultCacheImpl):
    """Converts between Numba's `CompileResult` and the content of a cache file."""

    def reduce(self, result: Any) -> Any:
        (name, kind, (object_code, bitcode)), *fields, environments = super().reduce(result)
        # Numba parses the bitcode on load, only to check that it defines the entry point.
        entry_point = result.fndesc.llvm_cpython_wrapper_name
        outline = binding.parse_assembly(f'define void @"{entry_point}"() {{ ret void }}')
        # Unpickling an environment imports its module. Most are declared and never referenced.
        code = result.library.get_llvm_str()
        environments = [item for item in environments if code.count(item.env_name) > 1]
        return bitcode, ((name, kind, (object_code, outline.as_bitcode())), *fields, environments)

    def rebuild(self, context: Any, content: Any) -> Any:
        bitcode, payload = content
        _register_runtime_symbols()
        result = super().rebuild(context, payload)
        # Numba calls this when it compiles another kernel that calls this one.
        result.library._get_module_for_linking = lambda: binding.parse_bitcode(bitcode)
        return result
