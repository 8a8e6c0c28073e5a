# A blocked manifest was reported as the next round

**Found by:** a model that tested stalls independently.

**Symptom:** While the store refused manifest 3, the stall's reason began with "round 4", although the version was 2.

**Cause:** Workers train ahead of a commit that they assume, and named the round that they were training.

**Fix:** A stall's reason names the first round whose manifest is unconfirmed. The same change for the cost limit was
undone: two of three healthy runs then named a round whose commit was only in flight.

**Test:** `tests/simulation/test_diagnostics.py::test_reason_names_the_round_of_a_blocked_manifest`.
