# A tiny `pilot_fraction` failed the run

**Found by:** a model that tested input formats independently.

**Symptom:** With `1e-45` and four shards, a contribution had non-finite values.

**Cause:** A fraction that the job states was used even if its round had no row.

**Fix:** A pilot round of less than one row is left out.

**Test:** `tests/models/test_empty_pilot_round.py`.
