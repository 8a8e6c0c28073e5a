# A Polars frame with unsigned 64-bit ids was refused

**Found by:** a model that tested the clients.

**Symptom:** `train` and `predict` refused the result of `polars.read_csv` with "unsupported format string: '_pli128'". The file itself worked.

**Cause:** Polars infers Int128 for an integer of at least 2^63, and Arrow has no such type.

**Fix:** Such a column, also in a list or a struct, becomes int64 or uint64 if that keeps all its values, and otherwise their digits. All three have the same hash.

**Test:** `tests/data/formats/test_wide_integers.py`.
