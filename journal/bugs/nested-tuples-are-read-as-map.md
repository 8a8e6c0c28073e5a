# Nested tuples were read as a map

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** For `{"slot": {"sizes": [(300, 250)]}}`, `slot['sizes'][1][1]` was null in every row.

**Cause:** Every nested list of pairs became an object, because pandas has that form for a map.

**Fix:** Such a list is a map if an expression's type has members there, or if training has recorded objects without
any array of arrays (`JSON.nested_array`). Otherwise it is the array that `json.dumps` writes, as in release 785eb06d.
Deciding by the type of the keys was rejected as a guess. A column of lists of lists, which refused pairs, reads them too.

**Test:** `test_pairs_are_arrays_where_training_had_arrays` in `tests/data/expressions/test_format_independence.py`.

**Cost:** One more pattern for the JSON objects that training reads.

**Still open:** A JSON path into a nested map of pandas is null if the column also had arrays of arrays, is a list of
objects, or belongs to an earlier export. Refusing such pairs would reject the tuples that were right before.
`test_pairs_are_a_map_beside_a_member_with_arrays` is expected to fail.
