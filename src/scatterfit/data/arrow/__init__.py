"""Selects, converts and hashes Arrow columns, for every format that is read through Arrow."""
