# A run with an open verdict cannot be discarded

**Found by:** a model that fixed a related bug.

**Symptom:** Once the cause of the open verdict is gone, the watchdog may promote a run that the operator has
given up.

**Cause:** No command writes a final refusal.

**Status:** open. No fix was tried, and there is no command to test. [Promoting another
run](open-verdict-replaces-manual-promotion.md) of that date or a later one prevents it.

**Test:** none.
