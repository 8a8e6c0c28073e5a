# A filter ordered the partitions `2.9` and `2.10` as numbers

**Found by:** a model that reviewed the fixes to tables and expressions.

**Symptom:** `version >= '2.9'` dropped `2.10`. DuckDB drops it too, because it compares strings.

**Cause:** The filter has the form of `bid >= '2.5'`, and only one file's value was known.

**Fix:** All values of the key are examined. No writer of numbers gives both `2.9` and `2.10`, so the filter is
refused, with both remedies, if the two orders select different partitions. `2.9` and `2.11` without a final zero
stay open: as prices, `>= '2.9'` must keep one of them, and as versions both.

**Test:** `test_versions_in_partitions_are_not_ordered_as_numbers` in `tests/data/arrow/test_expression_types.py`,
and the expected failure after it.
