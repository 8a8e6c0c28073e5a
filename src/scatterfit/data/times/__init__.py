"""Selects and orders the listed files of a job by `data.time`, or by its default."""
