"""Stores schedules, submits their dates and reports the outcomes. `nightly` has the records."""
