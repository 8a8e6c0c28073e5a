# `iterate_versions` accepts the result of a cancelled run

**Found by:** a model that checked recorded histories of clients independently.

**Symptom:** The iterator ended normally once a result was stored, although the run was then cancelled.

**Cause:** It waited for the result's manifest, and not for the control record that accepts it.

**Fix:** It uses `has_succeeded`, as `status` and `export` do.

**Test:** `tests/service/test_client_outcomes.py`
