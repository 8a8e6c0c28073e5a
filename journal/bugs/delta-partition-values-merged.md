# Distinct partition values of a table became one feature value

**Found by:** a model that tested tables independently.

**Symptom:** The versions `2.1` and `2.10` of a Delta Lake partition had one prediction.

**Cause:** Spellings stay distinct if one file or the partition directories have both. A table presents a
partition value as a stored column, so each value was attributed to its own file.

**Fix:** A table's partition values are attributed to the directories too.

**Test:** `test_partition_values_of_a_table_stay_distinct` in
`tests/service/submission/test_table_selection.py`.
