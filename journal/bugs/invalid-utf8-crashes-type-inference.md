# One byte that is no UTF-8 crashed the inference of types

**Found by:** a model that tested small files. Release 785eb06d has the bug too.

**Symptom:** With one Latin-1 byte in a column that an expression read, the job ended in a traceback without a file or a line.

**Cause:** The detection of types let Arrow's error escape, and the conversion reported it for the whole column.

**Fix:** The detection ignores such values, and the conversion reports their rows as malformed.

Inside a struct or a JSON object of the sample, such a value still refuses the job instead of counting as a malformed row.

**Test:** `tests/data/expressions/test_invalid_text.py`.
