# A dropped column of the base's filter, or a weight of 0, restarted the chain

**Found by:** a model that tested the operator's tools independently.

**Symptom:** A chain of single days started from scratch once new files lacked a column of the earlier filter. It did so
every night if a derived weight selected the day.

**Cause:** The base's filter was evaluated on all files, and after an error all shared bytes counted. Weights were ignored.

**Fix:** That filter is evaluated only on shared files in which the job has rows, which takes a second sample if there
are any. A derived weight of 0 counts like a filter.

**Test:** `test_new_files_may_lack_a_column_of_the_earlier_filter` and
`test_weight_that_selects_a_new_day_continues_the_chain` in `tests/service/submission/test_repeated_rows.py`.
