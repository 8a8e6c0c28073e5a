# An invalid time literal made the filter compare strings

**Found by:** a model that tested commit 785eb06d.

**Symptom:** On CSV, `event_time < '2026-03-07T12'` kept 12 further hours, and `'2026-13-03'` kept all rows.

**Cause:** The literal's failed cast counted as a wrong column type, and strings compare without an error.

**Fix:** A column of times is never read as strings for a literal that is neither a time nor the start of one. Strings are
refused if they have a space on the literal's day where it has `T`, or the reverse. Refusing every literal that DuckDB cannot
cast was rejected, because `day >= '2026-03'` has one reading.

**Test:** the tests of time literals in `tests/data/expressions/test_file_independence.py`.
