# A scalar column hid the serving value of a flat column with its prefix

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** With the URL column `page` and the flat feature `page.position`, dicts and JSON lines without the latter were
scored with a missing position instead of its serving value. So were table rows with a null `page`. Predictions
differed by up to 0.26.

**Cause:** Any value of `page` counted as a parent. Only a feature was exempt, and not in JSON lines.

**Fix:** A scalar is no parent in any format. A null cannot tell its type, so training records `PARENT` for the
columns in which it found a name with a serving value, and `list_parent_paths` decides from that. For a flat column, only
a value with an object is a parent. Deciding by the column's type or by other rows was rejected, because a row's
prediction would depend on its request. Recording the scalar columns instead was rejected, because training does not
see the unread columns of a data frame.

**Test:** `test_value_without_an_object_is_no_parent_of_a_flat_column` and
`test_trained_parent_hides_the_serving_value_only_where_it_is_null` in `tests/service/serving/test_request_invariance.py`.

**Cost:** A model that was trained on the flat column gives the serving value to a null `page` in nested rows to score,
even if other rows have the key. `evaluate` keeps it missing in a file that has the key.

**Still open:** Exports before feature version 6 record no parents. There, a null `page` hides the serving value
unless the model reads `page` as a value, or the feature had no missing values. Such an export is the same for a struct and for a flat column of Parquet.
One case of `test_scalar_is_no_parent_in_feature_version_5` is expected to fail.
