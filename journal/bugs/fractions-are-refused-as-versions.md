# Fractions are refused as versions

**Found by:** a model that fixed related bugs.

**Symptom:** A filter such as `x >= '0.5'` orders partitions such as `0.25`, which could be versions.
The job is refused.

**Cause:** Numbers and versions have different orders.

**Earlier status:** open. A fix was drafted, but not verified.

**Status:** fixed. Only [numbers and strings](../expression-types.md#orderings-with-two-readings) are compared, and they agree here.

**Test:** `tests/data/expressions/test_expression_types.py`.
