# A feature with the current release shuffles logs in time order

**Found by:** a model that reproduced the known limits independently.

**Symptom:** Ten files without dates in their paths reached 90% of the gain of `shuffle = false` (measured).

**Cause:** A feature whose values follow each other in blocks looks like a sort key.

**Status:** open. Logs in time order with five releases, and logs that are sorted by five campaigns with
different effects, can have the same rows. The first need file order, and the second are ruined by it. Taking
the name `release` or `version` for a time would ruin logs that are clustered by the version of an app. Dates
in the paths, a time feature or `shuffle = false` decide it.

**Test:** `tests/data/inspection/test_ambiguous_order.py`.
