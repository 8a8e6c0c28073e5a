# Deleted new rows hide trained rows

**Found by:** a model that tested the recent fixes independently.

**Symptom:** A Delta Lake table without day partitions is compacted after a `DELETE` of rows that no run has read.
The chain trains on its old rows again.

**Cause:** All deleted rows are subtracted from the trained ones.

**Status:** open. No fix was tried.

**Test:** None.
