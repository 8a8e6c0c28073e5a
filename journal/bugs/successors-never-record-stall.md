# Workers with short lifetimes never record a stall

**Found by:** a model that added writes which stay blocked to the random histories.

**Symptom:** With lifetimes below the stall timeout and no attached client, `status` said `stalled` on time, but
nothing was recorded, and the workers were billed until their attempts were used up.

**Cause:** Each invocation counted the timeout from its own start. Training ahead of a manifest that could not
be written restarted that count too.

**Fix:** A successor among the first 8 workers reads the age of the round from the store, if the round is still
open 3 s after its start. Only a stored manifest starts a new timeout.

**Test:** `test_short_lived_workers_record_the_stall`
