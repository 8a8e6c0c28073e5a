# Deleted new rows hide trained rows

**Found by:** a model that tested the recent fixes independently.

**Symptom:** A Delta Lake table without day partitions is compacted after a `DELETE` of rows that no run has read.
The chain trains on its old rows again.

**Cause:** All deleted rows are subtracted from the trained ones.

**Fix:** The [chain's record](../chain-record.md) compares times and reads no table history. Without `data.time`, the job is refused.

**Test:** `test_table_that_was_compacted_after_a_deletion_of_new_rows_starts_from_scratch`.
