"""Predicts the time, bill and memory of a job, and chooses the settings that it leaves open."""
