# A chain never trains on late rows that a filter has postponed

**Found by:** a model that tested release 785eb06d

**Symptom:** With `train_range` and `received_time < '{date}'`, 2,000 rows that one night listed but filtered out were
never trained.

**Cause:** The record had no filter for a job with a range, so all rows at the range's times counted as trained.

**Fix:** The record has each run's filter. The submission evaluates the earlier filters on all rows that the job selects
from those files, and trains the times at which they kept none. `registry.late_rows` decides an hour in which they kept
some. Records of earlier releases have no filter, and keep their meaning.

The property test then lost a postponed file that arrived together with a compaction, because it inherited the wider
filter of the replaced file. Where counts confirm a rewritten file, its record now gets the filter with which they were
taken.

**Test:** `test_file_that_a_filter_has_postponed_is_trained` and
`test_wider_filter_of_a_trained_file_needs_a_decision_once` in `tests/nightly/test_late_rows.py`.
