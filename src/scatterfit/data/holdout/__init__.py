"""The rows that evaluation uses: the split, the overlap check and set-aside rows."""
