# Four small reports were not followed up

**Found by:** a model that tested the system independently.

**Symptom:** `resume --worker-count` once restarted an open replay. Watchdog events queue while no worker
machine is alive, and then start together. `logs` sorts events by each worker's own clock. An export of feature
version 2 refuses the text `2024-01-02T05+02`.

**Cause:** Not traced.

**Status:** open. No reproduction or fix was tried.

**Test:** none.
