"""The versions of the computation and of its stored result."""

KERNEL_VERSION = 7
"""Changes with every release that computes other bits, since a run cannot mix two."""
RESUMABLE_KERNEL_VERSIONS = (6, KERNEL_VERSION)
"""This release also computes the runs of version 6, whose specs lack its new fields."""
LAYOUT_VERSION = 1
"""Changes only if a release cannot use the last version of an earlier run: the bytes of a slice
or the hashes of features have another meaning. That breaks every warm-start chain."""
