# The bill omits killed workers

**Found by:** a model that recorded and checked clients' histories

**Symptom:** On an external store, a run that its limit had stopped showed 0.6 times that limit.

**Cause:** The bill summed reports, which a killed worker and a client never write.

**Fix:** A usage entry has the counters as its body, and the bill adds the latest entry of each process
without a report. Measured: 0.92.

Entries were as rare as the limit allowed, so under the default limit the bill showed 0 of 353 PUTs of two killed workers
on MinIO. With [snapshots](lowered-cost-limit-omits-requests.md), it shows 324 of 359 (measured once each).

**Status:** What a killed worker used after its last snapshot is still missing: at most a sixth of its cost, or $0.00008.
Kills at any two moments between two writes leave the same objects, so only the provider knows that part.

**Test:** `test_the_reported_bill_includes_killed_workers` and `test_the_reported_bill_has_the_last_seconds_of_killed_workers`
in `tests/simulation/test_metering.py`. `test_the_reported_bill_has_workers_that_are_killed_at_once` is expected to fail.
