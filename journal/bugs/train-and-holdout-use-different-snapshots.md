# Training and holdout had different snapshots

**Found by:** a model that reproduced the known limits independently.

**Symptom:** With a concurrent writer, the holdout consisted of training rows.

**Cause:** The two inputs were listed separately.

**Fix:** All patterns of a job are listed in one call.

**Test:** `test_train_and_holdout_have_one_snapshot` in `tests/service/submission/test_table_selection.py`.
