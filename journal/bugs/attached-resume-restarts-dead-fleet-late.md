# An attached `resume` replaces a dead fleet late

**Found by:** a model that recorded and checked clients' histories

**Symptom:** The next fleet started after 37 to 41 s.

**Cause:** A client learned only of the deaths of invocations that it had sent.

**Fix:** A client that watches no invocation asks the platform each second whether any worker is alive. AWS
has no such report, so there it still takes 30 s of silence.

**Test:** `test_an_attached_resume_restarts_a_fleet_that_it_did_not_start` in
`tests/service/test_metering.py`.

For the open case, `test_a_client_replaces_a_dead_fleet_of_another_client_within_15_seconds` in
`tests/simulation/test_observers.py` is expected to fail.
