"""The one way to compile a Numba kernel.

Kernels release the GIL, are cached on disk and never use `fastmath`, so their results are the
same on every CPU. A kernel may use whatever its module imports with absolute, top-level imports:
`sources.py` tracks those.
"""

from collections.abc import Callable
from typing import TypeVar, cast

from scatterfit.kernels.cache import KernelCache
from scatterfit.kernels.compiler import InlineDispatcher, KernelDispatcher

Function = TypeVar("Function", bound=Callable[..., object])

_OPTIONS = {"error_model": "numpy", "no_cfunc_wrapper": True}


def kernel(function: Function) -> Function:
    """Compile `function` on its first call."""
    dispatcher = KernelDispatcher(function, _OPTIONS | {"nogil": True})
    dispatcher._cache = KernelCache(function)
    return cast(Function, dispatcher)


def kernel_without_refcounts(function: Function) -> Function:
    """Like `kernel`, without reference counts. `function` must not create or return arrays."""
    dispatcher = KernelDispatcher(function, _OPTIONS | {"nogil": True, "_nrt": False})
    dispatcher._cache = KernelCache(function)
    return cast(Function, dispatcher)


def inline_kernel(function: Function) -> Function:
    """Compile `function` into the kernels that call it."""
    return cast(Function, InlineDispatcher(function, _OPTIONS))


def inline_kernel_without_refcounts(function: Function) -> Function:
    """Like `inline_kernel`, without reference counts. `function` must not create or return arrays.

    Numba does not remove these atomic operations from a function with several returns.
    """
    return cast(Function, InlineDispatcher(function, _OPTIONS | {"_nrt": False}))
