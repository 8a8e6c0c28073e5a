# A numeric segment showed raw values of three rows each

**Found by:** a model that tested release 4f0fb5a4.

**Symptom:** A segment on a price had 20 arbitrary values, and nearly all rows among the others.

**Cause:** Segments were always the most frequent values.

**Fix:** A numeric feature with over 64 sampled values gets about ten ranges, each of adjacent bins. Rows already have
the hashes of those bins, so no reader changes.

**Limit:** A column that is no numeric feature, or a timestamp, still has its most frequent values. A bin that a warm
start has divided counts toward its last range.

**Test:** `test_numeric_feature_with_many_values_has_ranges` in `tests/service/serving/test_evaluation_notes.py`.
