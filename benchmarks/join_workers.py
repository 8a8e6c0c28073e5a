"""Measures the label join on emulated workers, and compares its bill with the planner's.

    python -m benchmarks.join_workers DIRECTORY --worker-count 4

`benchmarks.fortnight_logs` writes the directory. The run is cancelled when version 0 is committed,
so the figures are those of the launch and the join. Dollars are computed at list prices.
"""
