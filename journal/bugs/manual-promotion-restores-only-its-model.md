# `registry promote` restored the redundancy of its own model only

**Found by:** a model that tested release 785eb06d.

**Symptom:** After one emptied bucket, `registry promote` served model 3. The next emptied bucket destroyed models 1 and
2, and with them the target of a rollback.

**Cause:** Only the evaluation of the gate restored earlier models. A rollback, and a gate that continued from a stored
verdict, had the same gap.

**Fix:** All four call `restore_recent_models` before their entry, so an error or a kill never follows a change of the
served model.

**Test:** `test_every_new_entry_restores_the_redundancy_of_the_last_models` in `tests/nightly/test_lost_buckets.py`.
