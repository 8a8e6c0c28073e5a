# An expression on three JSON objects was refused

**Found by:** a model that tested the types of JSON members. Release 785eb06d refused four objects, or fewer beside other columns.

**Symptom:** `user['age'] > 18 AND ad['width'] = 300 AND page['type'] = 'a'` failed with a Binder Error.

**Cause:** Only the first 256 combinations of the inputs' types are tried, and a struct is among the last candidates of an object.

**Fix:** Further trials follow, in which only the objects vary: between their first type and their structs, and then among their structs alone.
They come last, so no expression that had types gets others. An object also no longer has the candidates of a number, a Boolean or a time,
so it has no more than it had at 785eb06d. With them, one object beside three columns, of which the first needed a string, exceeded the limit.

**Test:** `test_expression_may_read_many_objects_and_columns` in `tests/data/expressions/test_member_types.py`.
