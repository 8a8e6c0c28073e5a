# A valid serving value was refused because of a guarded cast

**Found by:** a model that tested the [check of serving values](invalid-serving-value-is-accepted.md), of which it was a regression.

**Symptom:** A job with `CASE WHEN kind = 'named' THEN 0 ELSE CAST(slot AS INT) END` and `serving_values.slot = "top"` was refused at
submission. Release 785eb06d trained it, and its export scored the requests whose `kind` is `named`.

**Cause:** The checked row has nulls in all other columns, and a null `kind` selects the cast. One row shows the result of all rows only
if that result depends on no other column.

**Fix:** The check omits a value that an expression reads together with another column, also through derived columns.

The same cause refused every value of `items.position` for `list_min(items.position)`: the checked row has no list whose elements take the value,
so it was a scalar. The check also omits a dotted name that is a list or that an expression reads.

**Cost:** An invalid value of such a column is refused only by the trained model, as in 785eb06d.

**Test:** `test_submission_accepts_a_value_whose_error_depends_on_another_column` and
`test_submission_accepts_a_value_for_the_elements_of_a_list` in `tests/models/serving/test_serving_values.py`.
