# Many rewritten files of a table are trained last

**Found by:** a model that tested the fixes independently.

**Symptom:** With 4 of 10 files rewritten and only a serial column, old rows are trained last.

**Cause:** So many files are out of place that the column looks like a random identifier.

**Fix:** None, so this is open. The looser rule was tried first, and [reordered append-only
tables](random-batch-id-reorders-table.md).

**Test:** `test_many_rewritten_files_keep_their_positions`, an expected failure
