# A random batch identifier ordered a table

**Found by:** a model that tested the recent fixes to tables and expressions independently.

**Symptom:** Daily appends to an unpartitioned table were trained in the order of a random `batch_id`.

**Cause:** A column followed time if most files exceeded any earlier one, which random values do too. The
first such column was used.

**Fix:** An integer, or a time that is constant in each file, may move at most a third of the files. A time
precedes an integer, and one that confirms the commit order precedes others. With few files and no time
column, a random identifier can still pass by chance.

**Test:** `test_random_constant_of_each_commit_does_not_order_a_table` and
`test_time_column_that_confirms_the_commit_order_has_precedence` in
`tests/service/preparation/test_table_selection.py`.
