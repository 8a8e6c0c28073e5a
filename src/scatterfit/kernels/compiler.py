# mypy: allow-subclassing-any
"""Avoids the work that Numba repeats at each level of calls. See journal/compilation-time.md.

- An inlined function gets neither a Python wrapper nor machine code of its own.
- A large callee, which LLVM would not inline, is linked after its caller is optimized.
"""

from functools import cached_property
from types import SimpleNamespace
from typing import Any

import numba
from numba.core import codegen, compiler, registry

MAX_INLINABLE_SIZE = 24 << 10
"""In bytes of bitcode, with the Python wrapper and all callees."""


class _Library(codegen.JITCodeLibrary):
    _linking_libraries: list[Any]

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.large_callees: dict[Any, None] = {}

    def finalize(self) -> None:
        for library in dict.fromkeys(self._linking_libraries):
            if isinstance(library, _InlineLibrary):
                self.large_callees |= library.large_callees
            elif _is_large_kernel(library):
                self.large_callees[library] = None
        libraries = self._linking_libraries
        self._linking_libraries = [item for item in libraries if item not in self.large_callees]
        super().finalize()

    def _optimize_functions(self, module: Any) -> None:
        """Numba also builds a pass manager for each declaration."""
        module.data_layout = self._codegen._data_layout
        definitions = [function for function in module.functions if not function.is_declaration]
        super()._optimize_functions(SimpleNamespace(functions=definitions))

    def _finalize_final_module(self) -> None:
        for library in self.large_callees:
            self._final_module.link_in(library._get_module_for_linking(), preserve=True)
        super()._finalize_final_module()


class _InlineLibrary(_Library):
    @property
    def codegen(self) -> Any:
        """Without machine code, there is no variable in which to set the environment."""
        return SimpleNamespace(set_env=lambda *_: None) if self._finalized else self._codegen

    def get_pointer_to_function(self, name: str) -> int:
        self._ensure_finalized()
        return 0

    def _finalize_final_module(self) -> None:
        self._finalized = True


def _is_large_kernel(library: Any) -> bool:
    """Of the libraries that are linked, only those of kernels have a Python wrapper."""
    module = library._get_module_for_linking()
    has_wrapper = any(function.name.startswith("_ZN7cpython") for function in module.functions)
    return has_wrapper and len(module.as_bitcode()) > MAX_INLINABLE_SIZE


class _Compiler(compiler.Compiler):
    def compile_extra(self, function: Any) -> Any:
        library_type = _InlineLibrary if self.state.flags.no_cpython_wrapper else _Library
        self.state.library = library_type(self.state.targetctx.codegen(), function.__qualname__)
        self.state.library.enable_object_caching()
        return super().compile_extra(function)


class KernelDispatcher(registry.CPUDispatcher):
    def __init__(self, function: Any, options: dict[str, Any]) -> None:
        super().__init__(function, {}, options | {"nopython": True}, pipeline_class=_Compiler)


class InlineDispatcher(KernelDispatcher):
    """A call from Python, as in a test, compiles the function separately."""

    def __init__(self, function: Any, options: dict[str, Any]) -> None:
        super().__init__(function, options | {"forceinline": True, "no_cpython_wrapper": True})
        self._options = options

    def __call__(self, *arguments: Any, **keywords: Any) -> Any:
        return self._callable(*arguments, **keywords)

    @cached_property
    def _callable(self) -> Any:
        return numba.njit(**self._options)(self.py_func)
