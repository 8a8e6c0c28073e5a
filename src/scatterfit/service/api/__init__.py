"""The public functions that plan, run and deploy jobs."""
