# A JSON path into an array of objects was always null

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** On JSON lines, `params->>'$[0].value'` was missing in every row. Parquet had its values.

**Cause:** The array was read as `VARCHAR[]`, with each object as text. Its conversion to JSON has strings, which have no members.

**Fix:** An expression with a JSON function or operator reads such a column as `JSON[]`, if it succeeds with that type. A list of
structs was rejected, because it loses the keys that the sample lacks. Earlier exports keep their type, and so their null.
The refusal of a struct that may have turned 1 into 1.0, or lost a null member, now covers lists of structs too.

**Test:** `test_json_paths_enter_an_array_of_objects` in `tests/data/expressions/test_format_independence.py`.

**Cost:** The engine validates each object once more (not measured).
