# Variants of the job from `init` held out different rows

**Found by:** a model that tested release 4f0fb5a4.

**Symptom:** Dropping a useful field seemed to lower the log loss by 0.5%.

**Cause:** Without `data.row_id`, `holdout_fraction` hashes the features. `init` found the id, but only named it in a
comment.

**Fix:** `init` sets `data.row_id`. Training keeps one row of each id, so a wrong id would lose rows. The name must
therefore declare an id, and an inspection must find no two different rows with one value. A request or auction id
counts only if that inspection has read all rows, and a data frame's index never does. Without an id, a comment says
that variants are not comparable. No hash has changed, so existing jobs and chains keep their split.

**Limit:** The job now runs the join, which drops duplicates. `init` now samples the rows.

**Test:** `test_variants_of_the_job_hold_out_the_same_rows` and the two tests after it in `tests/service/test_init.py`.
