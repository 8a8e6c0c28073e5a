"""Hashes a small request in one kernel call. See journal/request-path.md."""
