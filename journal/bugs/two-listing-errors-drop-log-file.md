# Two bit errors in listings drop a log file

**Found by:** a model that tested the core under faults independently.

**Symptom:** Over plain HTTP, a run succeeded with 30,000 of 40,000 rows.

**Cause:** Three listings decided for each key, although no two of them agreed.

**Fix:** The client lists until two whole listings agree, up to five times. Only then does the majority decide, as it
must for a directory that keeps changing. Usage entries keep the limit of three, because each listing is billed.

**Test:** `test_two_different_errors_alter_neither_a_listing_nor_a_size` in `tests/storage/test_integrity.py`.
