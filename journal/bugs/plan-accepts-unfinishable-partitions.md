# `plan` accepted partitions that no invocation could finish

**Found by:** a model that tested large inputs independently.

**Symptom:** With 1.5 times the advised lifetime, a job on 16 partitioned gzip files stalled at version 1.

**Cause:** The longest task was predicted with the skip of one file, but a successor skips the start of a file in
every stream.

**Fix:** The prediction counts every stream. Partitions whose files together take over half a lifetime to skip are
refused, with the advice to split them.

**Test:** `tests/planner/test_limits.py::test_partitions_whose_files_no_lifetime_can_decode_together_are_refused`.

The input that first showed this had 16 copies of one file. Without the stall, its run fails with "training diverged",
as `reference` did before, because every window has each row 16 times. With distinct rows, the run succeeds.
The pilot round memorizes the copies, with a progressive loss of 0.03, and the next merges oscillate up to 8.2. With
`training.pilot_fraction = 0`, the run succeeds with a normalized entropy of 0.967 (measured).

That stays open, and `tests/models/test_guard_refusals.py::test_partitions_with_the_same_rows_do_not_diverge` is
expected to fail.
