"""Evaluates `data.filter` and `data.derived`. Only imported for jobs that have them."""
