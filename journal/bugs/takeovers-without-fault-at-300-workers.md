# Workers are replaced without a fault at 300 workers

**Found by:** the [full-size runs](../full-size-runs.md).

**Symptom:** Two of three Parquet runs had 4 and 5 extra invocations and slower rounds. Simulated seed 0 had one
such takeover.

**Cause:** Unknown.

**Status:** not reproduced. `python -m benchmarks.simulate_job --rounds 8` used exactly 300 worker invocations
on seeds 0 and 1. Real processes were not tried, since they need a cluster.

**Test:** none.
