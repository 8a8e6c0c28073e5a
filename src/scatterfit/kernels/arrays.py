"""Conversions between arrays and bytes that give every kernel a single signature."""

import math
from collections.abc import Iterator, Mapping
from typing import Any, TypeVar

import numpy as np
import xxhash
from numpy.typing import NDArray

from scatterfit.core.buffers import Buffer
from scatterfit.errors import ModelError
from scatterfit.kernels.pages import map_pages

Bytes = NDArray[np.uint8]
CACHE_LINE_SIZE = 64
DIGEST_BLOCK_ROW_COUNT = 16384

Floats = NDArray[np.float32]
Indices = NDArray[np.uint32]
Scalar = TypeVar("Scalar", bound=np.generic)


def view_read_only(array: NDArray[Scalar]) -> NDArray[Scalar]:
    """Return `array` read-only, aligned and in C order. Copies only if that is necessary.

    Numba compiles a kernel separately for writable and read-only arguments.
    """
    flags = array.flags
    view = array.view() if flags.c_contiguous and flags.aligned else array.copy()
    view.flags.writeable = False
    return view


def view_rows(data: Buffer, row_count: int, column_count: int) -> Floats:
    """Return `data` as a read-only matrix. Raises `ModelError` if its size does not match."""
    if len(data) != 4 * row_count * column_count:
        raise ModelError(f"{len(data)} bytes are not {row_count} x {column_count} float32 values")
    return view_read_only(np.frombuffer(data, np.float32).reshape(row_count, column_count))


def view_bytes(array: NDArray[Any]) -> memoryview:
    """Return the bytes of `array` in C order. Copies only if `array` is not contiguous."""
    return np.ascontiguousarray(array).reshape(-1).view(np.uint8).data


def allocate_rows(row_count: int, column_count: int) -> Floats:
    """Return a page-aligned matrix of zeros, on huge pages where available.

    Pages use memory from their first write until the matrix is released.
    """
    memory = map_pages(4 * row_count * column_count)
    return np.ndarray((row_count, column_count), np.float32, memory)


def allocate_aligned(*shape: int) -> Floats:
    """Return zeros that start on a cache line."""
    size = math.prod(shape)
    values = np.zeros(size + CACHE_LINE_SIZE // 4, np.float32)
    start = -values.ctypes.data % CACHE_LINE_SIZE // 4
    return values[start : start + size].reshape(shape)


def create_non_finite_error(description: str) -> ModelError:
    return ModelError(f"{description} has non-finite values; lower the learning rates")


def check_finite(values: Floats, description: str) -> None:
    """Raise `ModelError` if `values` holds an infinity or a NaN."""
    if not np.isfinite(values).all():
        raise create_non_finite_error(description)


def compute_tensor_digest(tensors: Mapping[str, NDArray[Any] | Iterator[NDArray[Any]]]) -> str:
    """Return the XXH3-128 of the little-endian values of `tensors`, in the order of their names.

    An iterator yields consecutive parts of a tensor.
    """
    digest = xxhash.xxh3_128()
    for _, tensor in sorted(tensors.items()):
        for rows in tensor if isinstance(tensor, Iterator) else [np.atleast_1d(tensor)]:
            for start in range(0, len(rows), DIGEST_BLOCK_ROW_COUNT):
                digest.update(view_bytes(rows[start : start + DIGEST_BLOCK_ROW_COUNT]))
    return digest.hexdigest()
