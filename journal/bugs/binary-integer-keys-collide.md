# Binary integers became one key or a missing key

**Found by:** a model that tested the fixes of the join after release 785eb06d.

**Symptom:** 101 of 30,000 rows with an 8-byte counter as their id were dropped or lost their label.

**Cause:** Printable bytes before NULs or spaces were trimmed, and then read as null markers and notations of integers.

**Fix:** Up to 4 bytes have no padding. Longer values keep theirs if the rest is a null marker, or a short second notation of an
integer. A decision for the whole column was rejected, since it would depend on the batch.

**Test:** `tests/data/join/test_row_keys.py::test_binary_integers_have_distinct_keys`
