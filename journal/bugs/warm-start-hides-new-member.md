# A warm start cannot select a new member of an inherited object

**Status:** open, and no fix was tried. Release 785eb06d has it too. Derive the member from the input column, or train one night from scratch.

**Found by:** a model that tested the types of JSON members.

**Symptom:** The base derives `item` from a list of objects. After the logs gain `brand`, the feature `item['brand']` is refused.

**Cause:** An inherited expression keeps the base's struct type, which lacks the member.

**Test:** `test_warm_start_selects_a_new_member_of_an_inherited_object` in `tests/data/expressions/test_member_types.py` is expected to fail.
