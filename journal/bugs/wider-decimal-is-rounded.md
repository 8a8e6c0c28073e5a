# A decimal with more digits than in training was rounded

**Found by:** a model that tested tables independently.

**Symptom:** `bid > 0` dropped rows with 0.004, because training had DECIMAL(9,2).

**Cause:** The engine's cast rounds, and nothing checked the scale.

**Fix:** A decimal, float or text that would be rounded is refused, and `data.column_types` resolves it.
Widening the type for that file was rejected, because a string built from the value would differ from
training's.

**Test:** `test_decimal_is_never_rounded` in `tests/data/expressions/test_expression_types.py`.
