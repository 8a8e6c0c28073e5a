# Nested tuples were read as a map

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** For `{"slot": {"sizes": [(300, 250)]}}`, `slot['sizes'][1][1]` was null in every row.

**Cause:** Every nested list of pairs became an object, because pandas has that form for a map.

**Fix:** Such a list is a map if an expression's type has members there, or if training has recorded objects without
any array of arrays (`JSON.nested_array`). Otherwise it is the array that `json.dumps` writes, as in release 785eb06d.
Deciding by the type of the keys was rejected as a guess. A column of lists of lists, which refused pairs, reads them too.

**Test:** `test_pairs_are_arrays_where_training_had_arrays` in `tests/data/expressions/test_format_independence.py`.

**Cost:** One more pattern for the JSON objects that training reads.

A JSON path into a nested map was then null in a list of objects, beside arrays of arrays, and in earlier exports. Now pairs are also a map
if an expression selects a key below their key, which `list_parent_suffixes` finds without any record. An array has no such key, so no right result changes.
`test_pairs_are_a_map_beside_a_member_with_arrays` shows it.

For a function that reads the whole map, such as `json_keys`, training records the keys of each object that an expression reads, and pairs are a map
below a key that had members.

Both rules first matched the key's name at any depth, so an object `geo` made the array `history.geo` a map, also in earlier exports.
They now match the path. After a wildcard or a computed value, such as a lambda's parameter, only the end of the path is known and compared.
`test_pairs_are_an_array_although_another_path_has_an_object_with_their_key` shows it.

**Still open:** Such a function still gets an array in those three cases if the export is an earlier one, or if the objects had over 256 keys, above which
none are recorded. Such an export is the same whether training had `{"a": 1}` or `[["a", 1]]`, and both arrive as `[("a", 1)]`.
Pass dicts, as `maps_as_pydicts` does. Two cases of `test_pairs_are_a_map_for_a_function_that_reads_it_whole` are expected to fail.
