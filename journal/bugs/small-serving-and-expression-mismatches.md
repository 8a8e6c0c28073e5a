# Four valid inputs were refused or crashed

**Found by:** a model that tested clients and serving independently.

**Symptom:** JSON objects for a map, a masked string array, a list of NumPy dates, and a filter on a derived
`md5_number` each failed.

**Cause:** JSON text was parsed only for structs, the masked constant is an array, Arrow converts days only in
a typed array, and the engine exports an unsigned 128-bit integer as a signed one.

**Fix:** Each has its conversion. The integer is restored when another expression reads it, so its hash as a
feature is unchanged.

**Test:** `tests/data/expressions/test_expression_sources.py`.
