# A JSON member had another type than a column with its values

**Found by:** a model that tested the clients after release 785eb06d.

**Symptom:** With one empty string among numbers, `auction['bid'] >= auction['floor']` compared text. With one number among strings, `LIKE` saw the
quotes of all. `views[1].at < event_time` compared times of several zones as strings. Each selected wrong rows without an error, unlike the dotted name.
`items[1].ad` was refused for an unread member above 2^63, and for unread keys that differ in case.

**Cause:** The struct type came from `json_group_structure`, which gives mixed values the type JSON, and has no times or null markers.

**Fix:** A member that an expression names gets the type that `detect_type` gives to a column. If that struct fails, the other members stay JSON, and
DuckDB's types are tried last. An ordering of string members is refused if numbers give another result, as for columns. Typing the unnamed members too
was rejected, because an invalid time in one would then fail the run.

**Regressions:** A model that tested this fix found three.

- Any word in any expression narrowed a member, so one `0000-00-00` outside the sample failed a run despite `TRY_CAST`. Now `list_member_reads` finds the
  members that a step selects without a cast, and `trace_member_reads` adds those that later steps select of its result. An invalid value in one of them makes its row
  malformed. A member under a common function of strings stays a string, so the others keep their types.
- One null member in a base's objects let a warm start retype all members, and the AUC of a chain of 785eb06d fell from 0.724 to 0.580 (measured).
  Now `inherit_members` opens only the null member, and not for a time type, because an ancestor may have trained its times as strings.
  If the rows contradict a numeric member, the VARCHAR and JSON members still keep their types.
- Every struct counted as numeric for the check of orderings, which refused `list_sort` of words. Now most strings of a selected member must be numbers.

**Test:** `tests/data/expressions/test_member_types.py`.

**Cost:** Inference parses the sampled objects in Python, and an ordering of string members is evaluated twice more. Neither was measured. Each step
parses them again. A chain keeps the types of its features, unless a member had only nulls.

Times no longer follow this rule. They stay strings, and [each comparison converts its operands](derived-time-member-is-no-string.md). That also
fixed an object whose times all compared as text because `strpos` read one of them.
