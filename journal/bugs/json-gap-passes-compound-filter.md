# A compound filter silently dropped JSON lines that had lost a key

**Found by:** a model that tested the recent fixes independently.

**Symptom:** With `is_bot IS FALSE OR country = 'us'`, or a derived `CASE`, 2,000 consecutive rows without `is_bot` were
dropped without an error.

**Cause:** A gap counted only if the filter was null, or a condition read nothing but absent keys.

**Fix:** The rows of a gap are also evaluated with values that other records have for the absent keys. If the filter
then keeps one, the absence has dropped it. A filter with `IS NULL` or `IS NOT NULL` handles absence on purpose, and a
range that has had no value of the key yet has nothing to fill in. Both get only the two other checks.

**Test:** `tests/data/text/test_json_key_gaps.py`.

For the open case, `test_lost_key_is_refused_despite_a_null_test_of_another_key` is expected to fail.
