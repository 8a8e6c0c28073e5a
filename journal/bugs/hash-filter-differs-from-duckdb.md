# A `hash()` filter keeps other rows of JSON than DuckDB does

**Found by:** a model that tested the system independently.

**Symptom:** On the integers from -100 to 99, `hash(x) % 3 = 0` keeps 54 values in CSV, Parquet and JSON lines.
DuckDB keeps 54, 54 and 57.

**Cause:** `hash()` depends on the type, and DuckDB reads these JSON integers as HUGEINT. With `hash(x::BIGINT)`,
it keeps 54 too.

**Earlier status:** unchanged, because a filter must keep the same rows in every format. Strings and fractions had equal
counts in all three.

**Status:** fixed. The [contract](../expression-types.md#orderings-with-two-readings) is DuckDB's operators on the documented types. The rows have not changed.

**Test:** `tests/data/expressions/test_detected_types.py`.
