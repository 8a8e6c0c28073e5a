"""Benchmarks of model quality. `docs/results.md` has the commands and the results."""
