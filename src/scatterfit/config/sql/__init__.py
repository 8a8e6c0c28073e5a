"""The SQL expressions of a job: what they may contain, and the order of their evaluation."""
