# The gate promoted a null member of a cross

**Found by:** a model that tested nightly jobs independently.

**Symptom:** A column that only a cross used became empty, and the night was promoted.

**Cause:** Only fields had a profile, and a cross is never missing.

**Fix:** Batches mark the presence of such members in `has_members`, and tasks count them like fields.

**Test:** `tests/service/scheduling/test_lost_columns.py`, `tests/data/features/test_presence.py`.
