# A member of a derived JSON object was refused

**Found by:** a model that tested expressions. Release 785eb06d has the bug too.

**Symptom:** On JSON lines, `item = "items[1]"` followed by `item['sku']` failed with "Could not convert string 'sku' to INT64".

**Cause:** Inference selects the types of one expression at a time. `items[1]` succeeds on a list of strings, so its result was a string.

**Fix:** If the samples fail with those types, inference runs again and prefers structs for the inputs of which a later expression may select a member.
It keeps that result only if the samples then succeed, so no accepted job changes.

**Test:** `test_later_expression_selects_a_member_of_a_derived_object` in `tests/data/expressions/test_member_types.py`.
