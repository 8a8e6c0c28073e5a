# A filter on a partition of decimal numbers kept wrong rows

**Found by:** a model that tested the recent fixes to tables and expressions independently.

**Symptom:** `bid <> 2` dropped `bid=1.5`, and `bid >= '2.5'` dropped `bid=10.0`.

**Cause:** To keep the versions `2.1` and `2.10` distinct, every such partition was a string, which the engine
rounds to an integer or orders as text.

**Fix:** It is a number, unless the expression tests it for equality with string literals only, or builds text
from it. [Orderings of versions](partition-versions-ordered-as-numbers.md) have their own check.

**Test:** `test_decimal_partition_is_a_number_unless_it_is_used_as_text` in
`tests/data/expressions/test_expression_types.py`.
