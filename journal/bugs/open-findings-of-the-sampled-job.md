# Open findings of the sampled job

Models that tested the sampled job, and its full-size runs, left these findings. None has a regression test or an expected failure yet.

| Finding | State |
| --- | --- |
| After a rollback, a chain of an earlier release trained one row more than expected | Seen once, and not confirmed |
| A warm start in `tests/faults/test_working_sets.py`, case `deepfm-34`, did not succeed | Seen once, at a load average of 70 on 32 cores. Fifteen repeats passed. The assertion now prints the reason |
