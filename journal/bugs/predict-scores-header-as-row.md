# `predict` scored a repeated header

**Found by:** a model that tested serving independently.

**Symptom:** Two concatenated files, the second with an uppercase header, gave 5 predictions for 4 rows.

**Cause:** Columns are found regardless of letter case, but the header's signature depended on it.

**Fix:** The signature ignores the case of ASCII letters.

With `data.column_names`, a header was also scored if at most half of its names were declared ones. A first row that
names every column that the job reads is a header too, unless that is a single name, which a value can equal.

**Test:** `tests/data/formats/delimited/test_repeated_headers.py` and `tests/data/formats/delimited/test_declared_names_and_headers.py`.
