# Records that a filter drops anyway counted as a lost key

**Found by:** a model that reviewed the fixes to tables and expressions.

**Symptom:** `kind = 'impression' AND NOT is_bot` was refused after 1,001 consecutive heartbeats without `is_bot`.

**Cause:** The check asked whether the rows were dropped, but not why.

**Fix:** A gap counts only if the filter is null for one of its rows, or false only by conditions on the absent
keys. An explicit `IS NOT NULL` is accepted too.

**Test:** `tests/data/formats/jsonl/test_key_presence.py`.
