# The member of a Python object was scored as missing

**Found by:** a model that tested the changes to serving independently.

**Symptom:** After training on JSON lines, `predict` ignored a member of dicts with integer keys or keys in another
letter case, and accepted unparsed JSON text and a renamed key.

**Cause:** The lookup used the exact string, and only a member that every sampled training row had was required.

**Fix:** Keys match by the name that `json.dumps` gives them. As in an Arrow table, letter case is ignored if no row has
the exact member, and a column of JSON text is refused.

`{"system": "a"}` is both a record with a renamed `os` and a [valid one](sparse-json-member-fails-single-row.md)
without it, from a producer that has added a key. So the export records the keys in [parts](added-json-key-counts-as-renamed.md) of 16 training files. A
call is refused if no row has the member, and some row has an unseen key in its position or with its name. The record
also stops a key in another letter case that training saw from being read in a small call, where the file has a missing
value.

A first rule needed 30 distinct objects with an unseen key, so single requests were scored wrongly. The cost of the
present one is that after a key was added, a call without the member must pass it as `None`. A file of the same rows is
refused too, and 64e03f7 refused both.

**Earlier status:** open if only some rows have the new key or letter case. A batch from a producer that has added a key has
the same rows, and 64e03f7 scores both alike, as dicts and as a file (measured).

**Status:** fixed. A new key that [never occurs beside the member](../json-keys.md) is refused.

**Test:** `tests/data/expressions/test_expression_sources.py`.
