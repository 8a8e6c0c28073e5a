# The member of a Python object was scored as missing

**Found by:** a model that tested the changes to serving independently.

**Symptom:** After training on JSON lines, `predict` ignored a member of dicts with integer keys or keys in another
letter case, and accepted unparsed JSON text and a renamed key.

**Cause:** The lookup used the exact string, and only a member that every sampled training row had was required.

**Fix:** Keys match by the name that `json.dumps` gives them. As in an Arrow table, letter case is ignored if no row has
the exact member, and a column of JSON text is refused. A renamed key that some training rows lacked stays open:
`{"system": "a"}` is also a [valid record](sparse-json-member-fails-single-row.md) without `os`, and a request may
repeat it for thousands of candidates.

**Test:** `test_member_is_found_by_its_json_key_or_in_another_letter_case` and
`test_column_that_cannot_have_a_sparse_member_is_refused` in `tests/data/arrow/test_expression_sources.py`.
