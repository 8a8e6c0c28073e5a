"""The pass that turns files that cannot be split into parts that can."""
