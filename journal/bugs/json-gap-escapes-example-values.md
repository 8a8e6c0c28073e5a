# Two filters still dropped JSON lines that had lost a key

**Found by:** a model that tested the recent fixes independently.

**Symptom:** 2,000 rows were dropped without an error by a derived flag on a rising time, and by `segment IS NOT NULL`
on a `CASE` without `ELSE`.

**Cause:** The [check](json-gap-passes-compound-filter.md) filled a gap with the key's first values, which the filter
drops too. And a null test exempts all inputs of its operand.

**Fix:** The values come from all parts of a recent batch.

**Status:** open for the null test. The same form, as in `lower(ad) IS NOT NULL`, drops rows without `ad` on purpose.
Treating only the conditions of a `CASE` differently was not built.

**Test:** `test_lost_key_is_refused_although_the_filter_drops_its_first_values` in
`tests/data/text/test_json_key_gaps.py`. `test_lost_key_is_refused_despite_a_null_test_of_a_case` is expected to fail.
