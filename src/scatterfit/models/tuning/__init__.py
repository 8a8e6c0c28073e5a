"""Chooses the settings that a job leaves open, by short trials on a sample of its training rows."""
