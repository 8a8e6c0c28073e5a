# A column of only NaN in the first file refused a string expression

**Found by:** a model that tested commit 785eb06d.

**Symptom:** `lower(utm_source)` was refused as `lower(DOUBLE)`.

**Cause:** Inspection gave up when the first file failed twice, and never saw the types of the others.

**Fix:** Before it gives up, it surveys the types of the whole sample without evaluating anything. Only a job that would have
been refused pays for that.

**Test:** `test_column_of_only_nan_in_one_file_has_the_type_of_the_others` in
`tests/data/expressions/test_file_independence.py`.
