# Three small reports were not followed up

**Found by:** a model that tested the system independently.

**Symptom:** `resume --worker-count` once restarted an open replay. Watchdog events queue while no worker
machine is alive, and then start together. `logs` sorts events by each worker's own clock.

**Cause:** Not traced.

**Status:** open. No reproduction or fix was tried.

**Test:** none.
