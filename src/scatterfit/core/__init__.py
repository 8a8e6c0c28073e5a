"""What all layers share. Nothing here imports NumPy or Numba."""
