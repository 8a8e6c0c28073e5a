# Events that the filter drops decided a column's type

**Found by:** a model that tested the clients after release 785eb06d.

**Symptom:** JSON lines of mixed events were refused if a dropped event had an object under a feature's key. With a list there, the feature became a
list, and `position % 10` was refused.

**Cause:** The decoder gave each column one type before the filter applied.

**Fix:** If a column that no expression reads has an unexpected object or array, the decoder asks which rows the job selects, and decodes
that column again from only those.

**Test:** `test_events_that_the_filter_drops_may_have_any_value` in `tests/data/formats/test_ordinary_records.py`.

**Cost:** Such a batch is decoded and filtered twice. A feature whose sample has lists only in dropped rows is no longer a list.

**Still open:** A dropped list under the input of an expression makes that input a list. The filter can run only with types, and inference keeps the type of
every sample that it has seen. Sampling such inputs as null until the filter has run was rejected without a trial, because it would change the inference of
ordinary jobs with lists. `position[1] % 10` reads a single value as a list of one.
