# mypy: allow-untyped-defs, allow-untyped-decorators, allow-untyped-calls
"""Lets a short kernel spin until the GIL is probably free, because CPython would sleep at once.

Waking a thread takes longer than the Python code between two requests. The flag is only a hint: it
is set while the last thread that has returned from such a kernel has not entered another one. A
single thread never spins. journal/request-path.md has the measurements.
"""

import numpy as np
from llvmlite import ir
from numba import types
from numba.extending import intrinsic

from scatterfit.kernels.decorators import inline_kernel

_WORD = ir.IntType(64)
_flags = np.zeros(16, np.int64)
FLAG_ADDRESS: int = _flags[8:].ctypes.data
"""In a cache line of its own. Kernels take it as an argument, since they are cached on disk."""


@intrinsic
def _load_atomically(_typing_context, address):
    def generate_code(_context, builder, _signature, arguments):
        pointer = builder.inttoptr(arguments[0], _WORD.as_pointer())
        return builder.load_atomic(pointer, "acquire", 8)

    return types.int64(types.int64), generate_code


@intrinsic
def _exchange_atomically(_typing_context, address, value):
    def generate_code(_context, builder, _signature, arguments):
        pointer = builder.inttoptr(arguments[0], _WORD.as_pointer())
        return builder.atomic_rmw("xchg", pointer, arguments[1], "acq_rel")

    return types.int64(types.int64, types.int64), generate_code


@inline_kernel
def mark_gil_released(flag_address: int) -> None:
    """Call this first in the kernel."""
    _exchange_atomically(flag_address, 0)


@inline_kernel
def spin_for_gil(flag_address: int, max_load_count: int) -> None:
    """Call this last in the kernel. A load takes about one cycle."""
    for _ in range(max_load_count):
        if not _load_atomically(flag_address) and not _exchange_atomically(flag_address, 1):
            return
