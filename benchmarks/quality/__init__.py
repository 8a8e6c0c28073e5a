"""Benchmarks of model quality. `docs/design/quality.md` has the commands and the results."""
