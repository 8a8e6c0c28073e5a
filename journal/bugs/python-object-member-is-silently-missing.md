# The member of a Python object was scored as missing

**Found by:** a model that tested the changes to serving independently.

**Symptom:** After training on JSON lines, `predict` ignored a member of dicts with integer keys or keys in another
letter case, and accepted unparsed JSON text and a renamed key.

**Cause:** The lookup used the exact string, and only a member that every sampled training row had was required.

**Fix:** Keys match by the name that `json.dumps` gives them. As in an Arrow table, letter case is ignored if no row has
the exact member, and a column of JSON text is refused.

`{"system": "a"}` is both a record with a renamed `os` and a [valid one](sparse-json-member-fails-single-row.md)
without it, from a producer that has added a key. So the export records the keys in the heads of 16 training files,
with their shares. A call is refused if no row has the member, and so many distinct objects have an unseen key that
chance is below 10⁻⁹, which takes at least 30. Either condition alone would refuse valid calls: a batch of one
platform, or one row after a key was added. The record also stops a key in another letter case that training saw
from being read in a small call, where the file has a missing value.

**Status:** open for calls with fewer distinct objects, and if only some rows have the new key or letter case.

**Test:** `test_member_is_found_by_its_json_key_or_in_another_letter_case`, `test_exact_key_precedes_another_letter_case`,
`test_renamed_sparse_member_is_refused_in_many_distinct_objects` and
`test_column_that_cannot_have_a_sparse_member_is_refused` in `tests/data/arrow/test_expression_sources.py`.
