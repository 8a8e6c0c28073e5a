# A shifted column gives no note in small calls

**Found by:** a model that reviewed the code and the journal independently.

**Symptom:** Twenty calls of `predict` with 99 rows of `ios` for the trained `iOS` log nothing. One call with
100 rows logs a note.

**Cause:** Each call is checked alone, and needs 100 rows.

**Fix:** A loaded model keeps the hashes of small calls until it has 100 rows, and checks them together. An error would
be wrong, because a new value is valid input.

**Test:** `tests/models/serving/test_serving_limits.py::test_shifted_column_is_noted_in_small_calls`.
