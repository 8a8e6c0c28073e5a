# The first gate after an upgrade skipped models that were rolled back

**Found by:** a model that reviewed the operator's tools independently.

**Symptom:** A model of a release without registry copies was rolled back before the first new gate. After `runs/` was
deleted, it could be neither exported nor served again, although it was among the last 7.

**Cause:** The gate copied the last 7 entries of the lineage, which omits those that a rollback has undone.

**Fix:** It also copies the last 7 promoted models, whether or not they are undone. That costs each gate about 7 reads.

**Test:** `test_first_gate_copies_the_recent_models_that_were_rolled_back` in `tests/nightly/test_promotion.py`
