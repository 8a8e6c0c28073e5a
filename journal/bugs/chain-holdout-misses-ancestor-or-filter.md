# A chain's holdout misses a deleted ancestor, and a filter with another number

**Found by:** a model that fixed a related bug.

**Symptom:** On random labels, a warm start reports an AUC of 0.87 after its base's base was deleted. It reports 0.64 after
its filter changed from `site < 2` to `site < 1` (measured).

**Cause:** The [check](warm-start-evaluates-trained-rows.md) reads the spec of each ancestor, and stops at a missing one. It
also ignored the digits of a filter, so that a window of other dates keeps the split.

**Fix:** Only dates that begin with the year are ignored. A window in another notation, such as `day >= 5`, now changes the
split too, so files with rows of both windows hold out nothing, and a `warm_start_run` is refused if no other file remains.

**Status:** open for another date if a file interleaves the days. Comparing the whole filter would also refuse a window
on one file in time order, whose split is valid.

It is also open for a deleted ancestor, and no fix was implemented. No remaining spec tells that ancestor's file from
a new day, so excluding unknown files would leave every later run without a holdout. Each spec would have to carry
the files of all its ancestors.

**Test:** `tests/service/submission/test_chain_holdout_leaks.py`, whose first and last tests are expected to fail.
