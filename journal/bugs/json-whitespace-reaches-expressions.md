# The whitespace of JSON lines reaches expressions

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** With `concat(items[1], 'a')` over an array of objects, a record had 0.97 in the training file, and 0.64 as a
dict or in a file without spaces after the separators.

**Cause:** An expression gets an object of JSON lines as its stored text, and a dict as compact JSON. JSON paths give
the same values for both, but string functions do not.

**Fix:** None was tried. Compacting the stored text would change the predictions of earlier exports, so it needs a
rule of the feature version.

**Test:** `test_object_as_a_string_does_not_depend_on_json_whitespace` in
`tests/service/serving/test_request_invariance.py`, which is expected to fail.
