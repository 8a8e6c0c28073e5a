# A lowered cost limit omits the requests of killed workers

**Found by:** a model that tested the recent fixes independently.

**Symptom:** Both workers were killed before their first usage entry, and `resume` lowered the limit. The bill ended at
1.47 to 1.49 times that limit, against 1.68 at 64e03f7.

**Cause:** A worker recorded its usage only as often as the old limit required. `resume` estimated the function time of
the rest from claims and heartbeats, but requests are half of the bill of short rounds.

**Fix:** Each process overwrites the body of its entry with a snapshot whenever its cost has grown by a fifth, and by at
least 16 writes. `resume` sets the amount to the snapshot plus half such a step, and uses no clock. A real run ended at 0.95
times the limit instead of 1.55. In 256 simulated runs with at least $0.0002 for each killed worker, the range shrank from
between 0.50 and 1.73 to between 0.87 and 1.07.

**Cost:** The snapshots are at most a sixteenth of the bill, and `plan` does not predict them. The simulated main job
costs $0.619 instead of $0.601, in the same time.

**Test:** `test_a_lowered_cost_limit_counts_the_requests_of_killed_workers` in `tests/simulation/test_metering.py`.
