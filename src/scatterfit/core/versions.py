"""The versions of the computation and of its stored result."""

KERNEL_VERSION = 8
"""Changes with every release that computes other bits, since a run cannot mix two."""
LAYOUT_VERSION = 1
"""Changes only if a release cannot use the last version of an earlier run: the bytes of a slice
or the hashes of features have another meaning. That breaks every warm-start chain."""
