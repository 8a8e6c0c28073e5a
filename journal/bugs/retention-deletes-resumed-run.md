# A slow retention deleted a run that was resumed meanwhile

**Found by:** a model that delayed the requests of a retention.

**Symptom:** `resume` of an old cancelled run reported `running`, and the run was then deleted.

**Cause:** The retention lists the active runs once, before it writes its expiries, and `resume` wrote no pin.

**Fix:** `resume` pins a run that has a registry, as a rollback does. So either the retention spares the run, or `resume` is refused.
Before its first checkpoint, the run also pins its base. If that was deleted while the run was cancelled, `resume` says so instead of stalling.

**Test:** `test_run_that_is_resumed_during_a_deletion_is_kept_or_refused` in `tests/nightly/test_retention.py`.
