# An attached client exceeded a small cost limit while the store refused writes

**Found by:** a model that simulated more seeds of `benchmarks/simulate_limits.py`.

**Symptom:** With one worker, a limit of $0.001 and a full disk for two minutes, the bill reached 1.46 times the limit.

**Cause:** Reads still succeeded and were billed. The workers exited, but the client kept polling and acting as the
watchdog while its meter waited for a write. After it had recorded a stall, it also repeated the diagnosis until its
next poll.

**Fix:** A client whose entry is overdue by 1.5% of the limit polls every 10 s and skips its watchdog checks and
its refreshes of the progress, for as long as a request keeps failing. Its tasks share the newest control record. Slower polls alone let the repeated diagnosis
take the bill to twice the limit. Several outages are [still open](repeated-outages-exceed-small-cost-limit.md).

**Test:** `test_an_attached_client_saves_requests_while_it_cannot_record_them` in `tests/simulation/test_metering.py`.
