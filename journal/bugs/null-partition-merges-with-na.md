# The Parquet partitions NA and null became one feature

**Found by:** a model that tested commit 785eb06d.

**Symptom:** Regions with click rates of 0.5 and 0.05 were both predicted at 0.28.

**Cause:** The null partition has Arrow's null type, whose values inspection left out, so it saw one spelling of a missing
value.

**Fix:** Inspection samples a null partition as strings.

**Test:** `test_partitions_with_two_spellings_are_two_features` in `tests/data/expressions/test_format_independence.py`.
