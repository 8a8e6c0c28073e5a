# Events that the filter drops decided a column's type

**Found by:** a model that tested the clients after release 785eb06d.

**Symptom:** JSON lines of mixed events were refused if a dropped event had an object under a feature's key. With a list there, the feature became a
list, `position % 10` was refused, and `contains(category, 'shoes')` silently searched a list of one.

**Cause:** The decoder gave each column one type before the filter applied.

**Fix:** If a column that neither the filter nor the time reads has an unexpected object or array, the decoder asks which rows the job selects, and decodes
that column again from only those.

**Test:** `test_events_that_the_filter_drops_may_have_any_value` in `tests/data/formats/test_ordinary_records.py`.

**Cost:** Such a batch is decoded and filtered twice. An expression's input with lists only in dropped rows is no longer a list, so `predict`, which
has no filter, refuses those rows. A plain feature was treated so at first, which refused the training log in `predict`. It is a list again if its sample has any.

The input of an expression was at first treated so only in a batch with both arrays and single values, so a file with only dropped lists made it
a list. Now it is so treated in every batch, with one exception. While the input has had no value, a batch with a kept row is sampled as it is, since a
sparse list may be null in all its kept rows. Inspection of a filtered job with lists takes one more pass over its first batch, and a sample without any
kept row no longer shows that an input is a list. `test_file_of_dropped_events_may_have_lists_under_the_input_of_an_expression` shows it.
