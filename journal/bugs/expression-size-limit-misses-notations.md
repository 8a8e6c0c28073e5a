# The size limit missed some notations

**Found by:** a model that tested tables independently.

**Symptom:** `repeat(site, 100_000)` and `printf('%*d', n, 1)` were accepted.

**Cause:** The size was the sum of the runs of digits in the literal.

**Fix:** A new job must write each size in decimal digits. The first fix corrected the estimate in the parser,
which also checks stored exports, and so would have kept some from loading.

**Test:** `test_size_limit_knows_every_notation` in `tests/data/expressions/test_expression_types.py`.
