import numpy as np


def create_masks(is_selected):
    """Return the `masks` of a masked product."""
    padded = np.pad(is_selected, [(0, 0), (0, 64 - is_selected.shape[1] % 64)])
    return np.packbits(padded, axis=1, bitorder="little")
