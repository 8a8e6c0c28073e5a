# An exact key with an exponent matched no row

**Found by:** a model that tested release 785eb06d.

**Symptom:** Java's `1.0000001E7` lost half of the positives.

**Cause:** Only the suffix `.0` was recognized.

**Fix:** It is the same key as its integer.

**Test:** `tests/preparation/join/test_row_keys.py::test_an_exact_float_with_an_exponent_is_its_integer`
