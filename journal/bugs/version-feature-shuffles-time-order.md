# A feature with the current release shuffled logs in time order

**Found by:** a model that tested the known limits independently.

**Symptom:** Drifting logs without dates in their paths kept 90% of their gain.

**Cause:** Every clustered feature without the name of a time counted as a sort key.

**Earlier fix:** Partial. A feature that is named like a server's release, and whose values do not return, counts as a time.
The rows cannot decide this: five successive releases under drift need file order, five sorted campaigns with their
own ad effects need a shuffle, and the two inputs can differ in nothing but the column's name. Under another name,
such as `ranker`, the logs are still shuffled, with a note.

**Rejected:** Counting every feature whose values do not return as a time. On 200,000 rows with five values and three seeds,
that gave drifting logs 1.4 to 2.0 times the gain of the shuffle. Sorted campaigns with their own ad effects kept 98% to
99% of their gain with `fm`, but only 40%, 89% and 96% with `linear`.

**Status:** fixed by [`data.time`](../declared-time.md). Without that key, the rows cannot tell it from a sort key.

**Test:** `tests/data/inspection/test_ambiguous_order.py`.

**Still open:** Such logs are shuffled without `data.time`.
`tests/data/inspection/test_ambiguous_order.py::test_feature_that_changes_in_steps_keeps_file_order_without_a_declared_time`
is expected to fail.
