"""Data frames, dicts and other rows in memory."""
