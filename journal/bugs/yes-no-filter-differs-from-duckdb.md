# A filter on `yes` and `no` in CSV can differ from DuckDB

**Found by:** a model that tested the system independently.

**Symptom:** `x`, `NOT x`, `x = true`, `x IS TRUE` and `x = 'yes'` keep DuckDB's rows. `x <> 'true'` and
`x::VARCHAR = 'yes'` compare the text instead, and `x = 1` is refused.

**Cause:** DuckDB detects a Boolean in CSV, and the reference says that these words are strings.

**Earlier status:** unchanged. The same words are strings in Parquet, and a filter must keep the same rows in every format.

**Status:** fixed. A comparison with [two results](../expression-types.md#orderings-with-two-readings) is refused.

**Test:** `tests/data/expressions/test_detected_types.py`.
