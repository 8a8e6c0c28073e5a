# A JSON member had another type than a column with its values

**Found by:** a model that tested the clients after release 785eb06d.

**Symptom:** With one empty string among numbers, `auction['bid'] >= auction['floor']` compared text. With one number among strings, `LIKE` saw the
quotes of all. `views[1].at < event_time` compared times of several zones as strings. Each selected wrong rows without an error, unlike the dotted name.
`items[1].ad` was refused for an unread member above 2^63, and for unread keys that differ in case.

**Cause:** The struct type came from `json_group_structure`, which gives mixed values the type JSON, and has no times or null markers.

**Fix:** A member that an expression names gets the type that `detect_type` gives to a column. If that struct fails, the other members stay JSON, and
DuckDB's types are tried last. An ordering of string members is refused if numbers give another result, as for columns. Typing the unnamed members too
was rejected, because an invalid time in one would then fail the run.

**Test:** `tests/data/expressions/test_member_types.py`.

**Cost:** Inference parses the sampled objects in Python, and an ordering of string members is evaluated twice more. Neither was measured. A named
member with times in the sample refuses a later value that is no time. A chain keeps the types of its features, unless a member had only nulls.

**Limit:** With a word such as `-` among the numbers, an ordering inside a lambda or after a function that computes a string is not checked.
