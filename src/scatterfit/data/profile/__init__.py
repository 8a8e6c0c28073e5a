"""What the tasks of the first epoch count in all rows, and the checks on those counts."""
