# A flattened object was scored as null

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** With one null `device` among 200 records, a frame from `pandas.json_normalize` gave `device['os']` null in
every row, so 199 predictions were wrong. So did dicts with the key `device.os` and no `device`.

**Cause:** pandas keeps a column `device` for the nulls alone. It satisfied the expression, and nothing read
`device.os`.

**Fix:** Rows to score are refused if the object is null and a flat column has one of its members. Rebuilding the object
was rejected, because a null and an empty object have the same flat values. Refusing by names alone was rejected,
because a request may send both forms. Training records `JSON.object` for objects that have no struct type. A member
with a serving value is exempt. The check was later [narrowed and extended](flattened-members-are-guessed.md).

**Test:** `test_flattened_members_of_an_object_that_an_expression_reads_are_refused` in
`tests/service/serving/test_request_invariance.py`.

**Cost:** A request with both forms takes the slower path.
