# `resume` in a restored copy deleted the scores in the original store

**Found by:** a model that tested release 785eb06d.

**Symptom:** A scoring run had succeeded, but its parts were not yet downloaded. `resume` in a copy with other bucket
names downloaded and deleted the original's parts. An unfinished run wrote its parts to the original bucket.

**Cause:** Relocation renamed the buckets and the inputs of a spec, but not `scoring.prefix`.

**Fix:** The prefix and the output URL move with their bucket. In a copy, a run whose output is outside its buckets is
refused, since scores can be computed again.

**Test:** `tests/service/serving/test_score_ownership.py`.
