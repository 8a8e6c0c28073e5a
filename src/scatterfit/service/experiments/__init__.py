"""Finding a better model: `compare` and `importance`."""
