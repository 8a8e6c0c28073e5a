# Every compact time exceeded a shorter date

**Found by:** a model that tested tables and expressions independently.

**Symptom:** `time >= '20260301'` kept `20260228235959` of a CSV file.

**Cause:** Both were integers.

**Fix:** Text is compared as strings, and a declared integer column is refused. An unquoted number stays a number.

**Test:** `test_compact_time_is_not_compared_with_a_shorter_date_as_a_number` in
`tests/data/expressions/test_expression_types.py`.
