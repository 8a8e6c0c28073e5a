# Two filters still dropped JSON lines that had lost a key

**Found by:** a model that tested the recent fixes independently.

**Symptom:** 2,000 rows were dropped without an error by a derived flag on a rising time, and by `segment IS NOT NULL`
on a `CASE` without `ELSE`.

**Cause:** The [check](json-gap-passes-compound-filter.md) filled a gap with the key's first values, which the filter
drops too. And a null test exempted all inputs of its operand.

**Fix:** The [rule that needs no values](json-gap-passes-compound-filter.md). Taking the values from all parts of a recent
batch fixed only the first filter.

**Test:** `test_lost_key_is_refused_although_the_filter_drops_its_first_values` and
`test_lost_key_is_refused_despite_a_null_test_of_a_case` in `tests/data/formats/jsonl/test_key_presence.py`.
