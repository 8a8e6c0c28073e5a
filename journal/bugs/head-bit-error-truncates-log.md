# A bit error in a HEAD response truncates a log

**Found by:** a model that tested the core under faults independently.

**Symptom:** Over plain HTTP, a run succeeded with 40,000 of 60,000 rows.

**Cause:** The size of a log that the job names came from one unconfirmed response.

**Fix:** Two responses must agree, which costs one more request for each named log on such a store.

**Test:** `test_two_different_errors_alter_neither_a_listing_nor_a_size` in `tests/storage/test_integrity.py`.
