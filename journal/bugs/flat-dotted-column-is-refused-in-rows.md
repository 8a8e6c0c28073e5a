# A feature was taken for the parent of a flat column

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** With the columns `ad` and `ad.size`, dicts were refused if one lacked the latter.

**Cause:** Every prefix of a name counted as a parent.

**Fix:** A prefix that the model reads, and that has only scalars, does not.

**Test:** `test_feature_is_not_the_parent_of_a_flat_column_with_its_prefix` in
`tests/service/serving/test_request_invariance.py`.
