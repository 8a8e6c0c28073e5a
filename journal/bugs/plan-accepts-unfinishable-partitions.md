# `plan` accepted partitions that no invocation could finish

**Found by:** a model that tested large inputs independently.

**Symptom:** With 1.5 times the advised lifetime, a job on 16 partitioned gzip files stalled at version 1.

**Cause:** The longest task was predicted with the skip of one file, but a successor skips the start of a file in
every stream.

**Fix:** The prediction counts every stream. Partitions whose files together take over half a lifetime to skip are
refused, with the advice to split them.

**Test:** `tests/planner/test_limits.py::test_partitions_whose_files_no_lifetime_can_decode_together_are_refused`.

The input that first showed this had 16 copies of one file. Without the stall, its run failed with "training diverged",
as `reference` did before, because every window has each row 16 times. With distinct rows, the run succeeds.
The pilot round memorizes the copies, with a progressive loss of 0.03, and the next merges oscillate up to 8.2. With
`training.pilot_fraction = 0`, the run succeeds with a normalized entropy of 0.967 (measured).

Interleaving puts the copies side by side, so the pilot takes 16 steps on the same rows. The factors that it leaves
make the linearized merges overshoot: type `linear` stays at a loss of 0.15. Distinct partitions do the same if
they repeat the labels together with nearly all features. Measured once each on 16 partitions and 4 shards, with
an independent holdout, where a constant's loss is 0.15:

| The partitions share | Rows in each | Highest loss of a round | Normalized entropy | Without the pilot |
| --- | --- | --- | --- | --- |
| Nothing | 400,000 | 0.14 | 0.917 | 0.917 |
| The features, with random labels | 400,000 | 0.15 | 0.996 | 0.996 |
| Half of their rows | 400,000 | 0.15 | 0.941 | 0.943 |
| All rows, in groups of 4 partitions | 400,000 | 0.19 | 0.941 | 0.941 |
| All rows | 400,000 | 1.03 | 0.970 | 0.985 |
| The label and 26 of 39 features | 1,000,000 | 0.61 | 0.959 | 0.971 |
| The label and 35 of 39 features | 1,000,000 | 1.91 | Diverged | Not run |
| All rows | 1,000,000 | 2.31 | Diverged | 0.976 |

Three attempts failed on the copies:

- A pilot of a sixteenth of the size made the input of 400,000 rows diverge too.
- With half of the pilot's change of the factors, the run failed one round earlier.
- Without the guard, the loss falls from 8.2 to 0.15, and the model reaches 0.984. But the loss so far is
  already 5.7 times a constant's after round 4, so the limit of 3 would have to rise several times for all jobs.

So `fm` has no pilot round by default if the first 4,096 rows of up to 16 partitions have three copies on average,
which may differ in one field. The cost is that read for each large partitioned input, and the last column of the table.
`tests/data/inspection/test_partition_copies.py` and
`tests/models/evaluation/test_guard_refusals.py::test_partitions_with_the_same_rows_do_not_diverge` show it.

**Status:** fixed. Copies that differ in several fields need `data.row_id`, which the error of a divergence names.

**Still open:** Without `data.row_id`, 16 copies of 1,000,000 rows diverge if two partition keys are features.
`tests/models/evaluation/test_guard_refusals.py::test_partitions_whose_rows_differ_in_two_fields_do_not_diverge` is
expected to fail.
