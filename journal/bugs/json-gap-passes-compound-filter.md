# A compound filter silently dropped JSON lines that had lost a key

**Found by:** a model that tested the recent fixes independently.

**Symptom:** With `is_bot IS FALSE OR country = 'us'`, or a derived `CASE`, 2,000 consecutive rows without `is_bot` were
dropped without an error.

**Cause:** A gap counted only if the filter was null, or a condition read nothing but absent keys.

**Fix:** The rows of a gap are also evaluated with values that other records have for the absent keys. If the filter
then keeps one, the absence has dropped it. A key that `IS NULL`, `IS NOT NULL` or [some `coalesce`](json-gap-passes-coalesce.md) tests gets no value, because the filter
handles its absence on purpose. A first version exempted all keys of such a filter, so `user IS NOT NULL AND ...` still
dropped the rows silently. It also lacked `coalesce`, and so refused `coalesce(geo, country) = 'de'`.

**Status:** open for a range that has had no value of the key yet, which gets only the two other checks.

**Test:** `tests/data/text/test_json_key_gaps.py`.

For the open case, `test_lost_key_is_refused_in_a_range_that_starts_inside_the_gap` is expected to fail.
