# The whitespace of JSON lines reaches expressions

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** With `concat(items[1], 'a')` over an array of objects, a record had 0.97 in the training file, and 0.64 as a
dict or in a file without spaces after the separators.

**Cause:** An expression gets an object of JSON lines as its stored text, and a dict as compact JSON. JSON paths give
the same values for both, but string functions do not.

**Fix:** From feature version 6, the decoder copies an object without whitespace and optional escapes such as `\u00e9`. Parsing and
formatting it again was rejected, because the usual expressions with JSON paths would pay for that.

**Test:** `test_object_as_a_string_does_not_depend_on_json_whitespace` in `tests/service/serving/test_request_invariance.py`.

**Cost:** Objects are copied byte by byte, which was not measured. A chain learns such a feature again, and earlier exports keep the stored text. A number keeps its
spelling, such as `1.50`, and so does JSON that a request has as a string.
