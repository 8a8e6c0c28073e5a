# A lost verdict blocked the gate, or promoted a run twice

**Found by:** a model that fixed the gate's handling of damage.

**Symptom:** Without an intact outcome, a corrupt verdict made every attempt of the gate raise. A deleted one
gave the run a second entry.

**Cause:** A verdict has no backup, and the gate did not consult the registry.

**Fix:** The gate first looks for an entry of the run, and otherwise skips a corrupt verdict.

**Test:** `tests/nightly/test_transient_errors.py::test_lost_verdict_and_outcome_are_derived_again`
