# JSON lines were refused for a key that only excluded events lack

**Found by:** a model that tested the fixes to tables and expressions independently.

**Symptom:** `event = 'impression' AND position <= 3` was refused after 1,200 consecutive purchases without a
position. DuckDB keeps 4,000 rows.

**Cause:** The check for a lost key did not ask whether another condition drops the rows anyway.

**Fix:** The [same as for heartbeats](json-gap-check-refuses-heartbeats.md).

**Test:** `tests/data/formats/jsonl/test_key_presence.py::test_harmless_or_declared_absence_is_accepted`.
