# The size limit missed some notations

**Found by:** a model that tested tables independently.

**Symptom:** `repeat(site, 100_000)` and `printf('%*d', n, 1)` were accepted.

**Cause:** The size was the sum of the runs of digits in the literal.

**Fix:** The engine converts the literal to its number, and a format that takes a width from an argument is
refused.

**Test:** `test_size_limit_knows_every_notation` in `tests/data/arrow/test_expression_types.py`.
