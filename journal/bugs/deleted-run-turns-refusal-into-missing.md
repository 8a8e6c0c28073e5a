# Deleting a refused run changed its date's outcome to `missing`

**Found by:** a model that read the code of retention.

**Symptom:** After `registry.keep_count` or an operator had deleted a refused run, `schedules` showed `missing` for its date, and the
watchdog could log that as a new outcome. The text table showed no outcome for any date whose run was deleted.

**Cause:** Only the run stored an outcome that has no registry entry.

**Fix:** The watchdog's marker of the last logged outcome has that outcome and the run's id. A date without a run takes them from there.

**Cost:** One LIST for each date that would be `missing`. An outcome that no watchdog has logged is still lost with its run.

**Test:** `test_date_with_a_deleted_run_stays_refused` in `tests/nightly/test_registry_history.py`.
