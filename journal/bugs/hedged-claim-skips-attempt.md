# A repeated write skipped an attempt of the gate

**Found by:** a model that repeated the scripts of the nightly chain under load.

**Symptom:** In 2 of 18 scheduled nights, no verdict came within 100 s. The one store that was kept had the marker of
the gate's first attempt, but no invocation.

**Cause:** A hedged or retried create can lose to its own first request, and the caller then left the attempt to a
rival that did not exist. The next attempt follows after 2 minutes or more. Submissions use the same markers. This
cause fits that store, whose requests were not recorded.

**Fix:** The marker has a random token, which a caller reads back after a refused write.

**Test:** `tests/nightly/test_attempts.py`
