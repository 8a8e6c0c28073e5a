# A warm start changed the values of a derived feature

**Found by:** a model that tested serving independently.

**Symptom:** After pandas wrote `123.0`, `ad_id || '_' || site_id` lost its weights, and the AUC fell from
0.746 to 0.630 (measured).

**Cause:** Each night chose the types from its own sample.

**Fix:** A feature's expression keeps the base's types. If the rows do not fit them, other types are accepted
only if they give equal strings on the first sampled rows that both can read.

**Test:** `test_warm_start_keeps_the_values_of_a_derived_feature` in
`tests/data/expressions/test_expression_types.py`.
