# An attached client's polls exceeded a small cost limit

**Found by:** a model that reran the cost cases after the fixes.

**Symptom:** With `max_cost_usd = 0.001` and every worker killed at its start, the bill ended at 1.26 to 1.28 times the
limit, against 0.98 at 64e03f7.

**Cause:** The client's meter noticed the limit, but left the stall to the workers. With none alive, it kept polling
until the watchdog's next check. It also listed the control log once a second to detect a dead fleet.

**Fix:** The client records the stall itself. It detects a dead fleet with the control record that it has polled.

**Test:** `tests/service/test_client_cost_limit.py`.
