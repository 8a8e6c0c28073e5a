"""The order of the training rows: time intervals, the read plan and mixing."""
