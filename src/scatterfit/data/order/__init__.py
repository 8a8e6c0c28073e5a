"""The order in which training reads the rows, and the evidence that it is chosen from."""
