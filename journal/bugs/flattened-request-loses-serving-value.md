# A flattened request lost the serving value in every row

**Found by:** a model that compared [the rule for parents](../rows-from-objects.md#the-rule-for-a-dotted-name) with release 785eb06d.

**Symptom:** After training on a nested `page.position`, a request had 0.06 as a dict and 0.28 in `pandas.json_normalize` of
dicts of which another one had a null `page`. Release 785eb06d gave 0.06 in both.

**Cause:** That function keeps a column `page` for the null, and fills it with NaN in all other rows. Each counted as a null parent.

**Fix:** A null parent does not count in a row in which a flat column below it has a value. A name that training read as a flat
column is no such member. Deciding from the column names alone was rejected, because a null parent would then depend on the other rows.

**Test:** `test_null_that_flattening_leaves_of_an_object_is_no_null_parent` in `tests/service/serving/test_serving_value_rule.py`.

**Cost:** Those flat columns are read. An unread flat column with a value beside a really null parent gives the serving value. A flattened
object without any value equals a null one, like an [omitted parent](null-parent-loses-serving-value.md).
