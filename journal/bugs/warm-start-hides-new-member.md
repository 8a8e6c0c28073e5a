# A warm start cannot select a new member of an inherited object

**Found by:** a model that tested the types of JSON members. Release 785eb06d has the bug too.

**Symptom:** The base derives `item` from a list of objects. After the logs gain `brand`, the feature `item['brand']` is refused.

**Cause:** An inherited expression keeps the base's struct type, which lacks the member.

**Fix:** If the job fails with the inherited types, each inherited struct gains the members that the new expressions name. The job is still refused
if that changes an inherited feature on the sampled rows, as it does for `to_json(item)`, because the feature would lose its weights.

**Cost:** Such a warm start infers its types twice.

**Test:** `test_warm_start_selects_a_new_member_of_an_inherited_object` in `tests/data/expressions/test_member_types.py`.
