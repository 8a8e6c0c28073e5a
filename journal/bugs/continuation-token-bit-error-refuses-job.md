# A bit error in a continuation token refuses a job

**Found by:** a model that tested the core under faults independently.

**Symptom:** Over plain HTTP, `train` exited with 2: "The continuation token provided is incorrect".

**Cause:** The store's refusal counted as permanent.

**Fix:** On such a store, a refused listing starts again once.

**Test:** `test_refused_listing_is_repeated_once` in `tests/storage/test_integrity.py`.
