"""The cost and the quality of tables that are larger than a worker."""
