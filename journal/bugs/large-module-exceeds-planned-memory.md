# Workers of a large `dcn` or `torch` model exceeded their planned memory

**Found by:** a model that ran `benchmarks.planned_memory` with 100 million parameters.

**Symptom:** The worker of a `dcn` with one shard was killed at its planned 3,072 MB. That of a `torch` module's warm start from five
shards to one was killed at 3,200 MB, and then peaked at 4,230 MB. Both runs finished on [larger workers](../memory-growth.md).

**Causes and fixes:**

| Cause | Fix |
| --- | --- |
| `ReslicedBase` creates two models for their layouts, and each kept the module's initial weights for the worker's life | It discards them |
| The planner assumed that one shard has no momentum, but a module's slice always stores it | `estimate_sizes` counts it |
| A user's module copies each slice behind a header, and its first delta is the whole table | `estimate_module_copy_bytes` counts those copies |

A `torch` module of 40 million parameters and width 4 has the same digests before and after (measured, one run each, in MB):

| Shards | Predicted before | Peak before | Predicted after the first and third fix | Peak after |
| --- | --- | --- | --- | --- |
| 1, from scratch | 1,400 | 1,952 | 1,915 | 1,951 |
| 2, from scratch | 1,384 | 1,505 | 1,727 | 1,503 |
| 1, from 1 | 1,400 | 1,584 | 1,572 | 1,585 |
| 2, from 1 | 1,718 | 1,762 | 1,803 | 1,459 |
| 1, from 2 | 1,486 | 1,885 | 1,658 | 1,582 |

**Cost:** Such jobs are planned with more memory. The prices of their shard counts change, so a job that leaves `training.shard_count` open can get another one.

**Limit:** The planner runs no builder, and assumes embeddings of width 8. A narrower module needs more, which larger workers then provide.

**Tests:** `test_resliced_base_holds_no_initial_weights_of_a_module` and `test_the_planner_knows_the_bytes_of_a_stored_table` in
`tests/models/test_reslicing.py`, and `test_module_is_planned_with_the_whole_table_of_its_first_delta` in `tests/planner/test_limits.py`.
