"""What the merge rules of all embedding tables share, for any row layout."""
