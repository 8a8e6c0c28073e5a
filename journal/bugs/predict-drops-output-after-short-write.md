# `predict` dropped output after a partial write

**Found by:** a model that tested serving independently.

**Symptom:** With `PYTHONUNBUFFERED=1`, a suspended `predict` or a full disk lost lines, with exit status 0.

**Cause:** Without a buffer, Python's text stream ignores the count that write(2) returns.

**Fix:** Every command gives such a standard output a line buffer, which completes a write or raises.

**Test:** `tests/models/serving/test_export_integrity.py::test_unbuffered_predict_reports_a_partial_write`.
