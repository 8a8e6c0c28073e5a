# The offset of a literal was ignored for INT96 timestamps

**Found by:** a model that reproduced the known limits independently.

**Symptom:** `seen_at < '2026-05-02 06:00:00-07:00'` kept 3,000 rows instead of 3,700.

**Cause:** INT96 has no time zone, and DuckDB drops the offset of a literal that it casts to such a type.

**Fix:** The comparison is refused for any column without a zone, and the error names the type `timestamp`,
which reads it as UTC. Assuming UTC was rejected: Spark stores instants as INT96, and Impala stores local
times with the same bytes.

**Test:** `test_offset_of_a_literal_is_not_ignored` in `tests/data/expressions/test_expression_types.py`.
