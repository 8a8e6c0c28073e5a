# A member below a JSON key with dots was always null

**Found by:** a model that compared JSON lines with Parquet.

**Symptom:** For `{"a": {"b.c": {"d": 1}}}`, the column `a.b.c.d` was constant in JSON lines, without an error. Parquet and dicts
had its values, so one model gave 0.43 for every row of a file and 0.12 to 0.68 for the same rows as dicts.

**Cause:** The decoder looked up a name's first part or its whole rest, whereas the check for absent keys accepted any division.

**Fix:** Each prefix of the rest is a possible parent, and the longest one with a value wins. The tree below a key with dots is
built only once a record has that key, because a name with n dots has 2^n divisions.

**Cost:** One further key in the lookup table for each further dot of a name. Earlier exports now read these values too.

**Test:** `test_json_keys_may_have_dots_at_any_depth` in `tests/service/serving/test_request_invariance.py`.
