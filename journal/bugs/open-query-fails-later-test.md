# A test's open query fails later tests of its process

**Found by:** a model that ran the whole test suite.

**Symptom:** `test_integers_have_the_hash_of_bigint_in_every_format` failed with DuckDB's `ResourceInUseException`, but only after `test_allowed_functions.py`.

**Cause:** That file fetched one row from DuckDB's default connection, and left the result open.

**Fix:** It fetches all rows.

**Test:** `tests/data/expressions/test_allowed_functions.py`, followed by `test_detected_types.py` in one process.
