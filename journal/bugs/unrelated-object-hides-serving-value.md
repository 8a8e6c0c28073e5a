# An unrelated object hides the serving value of a flat column

**Status:** open, and a regression from 785eb06d. No fix was tried yet.

**Found by:** a model that tested [the rule for parents](scalar-column-hides-serving-value.md).

**Symptom:** Training has the flat feature `page.position` with a serving value, and an object `page` that never has `position`. A row with a null `page`
is then scored with a missing position, off by up to 0.26.

**Cause:** `observe_parents` records `page.PARENT` if a serving value's name starts with `page.`, and not only if that name was found inside `page`.

**Test:** `test_object_that_never_has_the_member_does_not_hide_its_serving_value` in `tests/service/serving/test_flat_columns.py` is expected to fail.
