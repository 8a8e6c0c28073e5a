# A frozen watchdog that fills the quota counts as another job

**Found by:** `python -m benchmarks.simulate_faults --working-sets --replay 304480`. With a stall timeout of 20 s, the run was still
`running` 114 s after its last progress (simulated).

**Cause:** The quota was 1. The watchdog got the slot before the first worker, and was paused for 100 s. The attached client's probe was
throttled, and no worker of the run had started, so the client concluded that other jobs filled the quota, and suspended the timeout.

**Fix:** The watchdog stores `active/watchdog` while it checks runs. If that marker is less than the watchdog's lifetime old, and
no other run is active, the client does not suspend the timeout.

| Rejected option | Reason |
| --- | --- |
| Wait only if another run is active | Other functions of the account share the quota, and leave nothing in the store |
| Never wait while the marker exists | A healthy check of a queued run takes up to 30 s, so runs with short timeouts would stall behind each other |
| Write the marker before listing the runs | An idle deployment would pay for 43,200 more PUTs a month: $0.22 at list prices |

A watchdog that freezes before it has listed the runs has written nothing, and no observer can tell it from another function of the
account. The run then waits, for the watchdog's lifetime of 300 s at most.

**Test:** `test_a_run_behind_a_frozen_watchdog_stalls_on_time`, and the seed in `tests/simulation/test_histories.py`

**Still open:** Behind a watchdog that froze before its listing, the run is `running` 306 s after its last progress
(simulated).
`tests/simulation/test_queued_runs.py::test_a_run_behind_a_watchdog_that_froze_before_listing_runs_stalls_on_time` is
expected to fail.

Never waiting while no other run is active was tried. It passes that test, but a healthy run behind other functions of the
account then stalls, and `test_an_attached_run_waits_for_the_quota_beyond_its_stall_timeout` fails. The two cases have the
same store and the same throttled probe, so no rule can pass both.
