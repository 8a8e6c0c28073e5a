"""Comparing models: `compare`."""
