# `predict` scored a repeated header

**Found by:** a model that tested serving independently.

**Symptom:** Two concatenated files, the second with an uppercase header, gave 5 predictions for 4 rows.

**Cause:** Columns are found regardless of letter case, but the header's signature depended on it.

**Fix:** The signature ignores the case of ASCII letters.

**Test:** `tests/data/text/test_repeated_headers.py`.
