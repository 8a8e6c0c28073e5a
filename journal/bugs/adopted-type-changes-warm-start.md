# A warm start adopted a type that changed a feature

**Found by:** a model that tested the fixes of expression types independently.

**Symptom:** A derived category lost its weights when its column went from FLOAT to DOUBLE. A night with DECIMAL(5,2)
made the export refuse 1299.00, which its base with DECIMAL(12,2) accepts.

**Cause:** A float32 and the equal float64 can have different hashes, and the width of a number was ignored in both
directions.

**Fix:** An inherited FLOAT stays, and so does the wider of two widths.

**Test:** in `tests/data/expressions/test_expression_types.py`,
`test_warm_start_keeps_the_hash_of_a_float_that_became_a_double` and the test before it.
