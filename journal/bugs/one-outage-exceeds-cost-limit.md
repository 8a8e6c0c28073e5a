# One outage over plain HTTP exceeded the cost limit

**Found by:** a model that tested the core under faults independently.

**Symptom:** On MinIO, an outage of 12 s took the bill to 1.17 to 1.23 times a limit that paid for 21 s of the fleet.

**Cause:** Because listings are confirmed there, the meter waited three times as long before it assumed an outage. Its
margins still allowed for 1.5 s.

**Fix:** The threshold is 1.5 s on every store, and each answered request of a listing restarts it. Four such runs ended
at 1.04 to 1.07 times the limit (measured).

**Test:** `tests/simulation/test_metering.py::test_the_cost_limit_holds_in_outages_of_a_store_over_plain_http`.
