# An empty `data.weight` ended with a traceback

**Found by:** a model that tested tables independently.

**Symptom:** `--set data.weight=` raised `KeyError: ''`.

**Cause:** The job counted as weighted, but the empty name was not read.

**Fix:** The job is refused with the remedy.

**Test:** `test_empty_or_ambiguous_column_name_is_refused` in `tests/data/expressions/test_expression_types.py`.
