"""The Numba decorators, their disk cache, and the primitives that kernels are built from."""
