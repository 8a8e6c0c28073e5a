"""Checks that a platform can run a job, from the client and from inside the function."""
