"""From a job to a started run: list and inspect the input, fill in settings, upload, submit."""
