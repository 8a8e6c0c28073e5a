"""Measures working sets: the steps of a round, and whole runs against the broadcast update."""
