# An unrelated object hides the serving value of a flat column

**Found by:** a model that tested [the rule for parents](scalar-column-hides-serving-value.md).

**Symptom:** Training has the flat feature `page.position` with a serving value, and an object `page` that never has `position`. A row with a null `page`
is then scored with a missing position, off by up to 0.26.

**Cause:** `observe_parents` records `page.PARENT` if a serving value's name starts with `page.`, and not only if that name was found inside `page`.

Parents were also judged only at the top level, so a null `ctx.page` hid the serving value of the key `page.position` in `ctx`. And a dict
without `page` got a null one if an expression read it, but only if no other row had it.

**Fix:** Training records for each name the objects from which it read that name, and all readers apply
[one rule](../rows-from-objects.md#the-rule-for-a-dotted-name) at each level.

**Test:** `tests/service/serving/test_serving_value_rule.py`, and `test_object_that_never_has_the_member_does_not_hide_its_serving_value` in
`tests/service/serving/test_flat_columns.py`.

**Cost:** With a dotted serving value, training scans the parents of JSON lines once more for each name below its first key. Not measured.
