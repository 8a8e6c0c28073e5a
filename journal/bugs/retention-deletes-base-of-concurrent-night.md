# Retention deleted the base of the second of two concurrent nights

**Found by:** a model that checked recorded histories of overlapping nights, and one that approved three nights at once.

**Symptom:** With `registry.keep_count` of 1 or 2, the served date could not be trained again, because its base was gone.

**Cause:** `_list_kept_runs` took the last entry of an earlier date for the base. After two concurrent nights, both have the entry before that.

**Fix:** It also keeps the `warm_start_run` of each entry of the served date. The first version counted that base among the kept
runs, whose oldest decides which unpromoted runs expire, so a constant `warm_start_run` kept them all.

**Test:** `test_retention_keeps_the_base_of_the_second_of_two_concurrent_nights` in `tests/nightly/test_overlapping_runs.py`.
