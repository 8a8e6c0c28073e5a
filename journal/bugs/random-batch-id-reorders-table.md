# A random batch identifier ordered a table

**Found by:** a model that tested the recent fixes to tables and expressions independently.

**Symptom:** Daily appends to an unpartitioned table were trained in the order of a random `batch_id`.

**Cause:** A column followed time if most files exceeded any earlier one, which random values do too. The
first such column was used.

**Fix:** Letting such a column move at most a third of the files was not enough: the identifiers 1, 3, 4, 2 have the
statistics of a rewritten second file. Integers are not used for the order, and a file whose commit
[only appends](several-rewritten-files-are-trained-last.md) never moves.

**Test:** `test_random_constant_of_each_commit_does_not_order_a_table`,
`test_identifier_that_ascends_by_chance_does_not_order_a_table` and
`test_time_column_that_confirms_the_commit_order_has_precedence` in
`tests/service/submission/test_table_selection.py`.
