"""The part of the merge rule that follows from a job and its history, for any row layout."""
