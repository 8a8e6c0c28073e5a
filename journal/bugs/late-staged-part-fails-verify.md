# A late duplicate of a staged part made `verify` fail

**Found by:** a model that tested the core under faults.

**Symptom:** After `score` had moved its output to a directory, a delayed PUT stored a part again, and `verify` reported the
index as lost.

**Cause:** Any staged object was taken as proof that the download was still to come.

**Fix:** The client creates the marker `delivered` before it deletes the staged objects, which costs one PUT.

**Test:** `test_late_duplicate_of_a_delivered_file_is_no_damage` in `tests/service/serving/test_score_ownership.py`.
