# A stall in a store outage is reported late

**Status:** open. The cause was not examined.

**Found by:** a model that ran random histories from seed 66000000.

**Symptom:** In seed 66000637, the store answers a client's polls with status 500, and the run counts as `running` 66 s after its last progress (simulated).
No version or model is wrong. Commit 997188dd, before the monitor read leases, has the same violation.

**Test:** `test_stall_in_a_store_outage_is_reported_on_time` in `tests/simulation/test_combined_histories.py` is expected to fail.
