# The bill omits killed workers

**Found by:** a model that recorded and checked clients' histories

**Symptom:** On an external store, a run that its limit had stopped showed 0.6 times that limit.

**Cause:** The bill summed reports, which a killed worker and a client never write.

**Fix:** A usage entry has the counters as its body, and the bill adds the latest entry of each process
without a report. Measured: 0.92. What a killed worker used after that entry, at most its allowance, is still
missing.

**Test:** `test_the_reported_bill_includes_killed_workers` in `tests/simulation/test_metering.py`.

For the open case, `test_the_reported_bill_has_the_last_seconds_of_killed_workers` in
`tests/simulation/test_metering.py` is expected to fail.
