# `verify` passed a backup that lacked a promoted run's entry

**Found by:** a model that tested the operator's tools independently.

**Symptom:** A bucket was copied in key order while a night was promoted. In the copy, `verify` passed and `status` said
"promoted as model 2", but model 1 was served, and the next night became a second model 2.

**Cause:** `verify` and `resume` visited only the entries that the registry lists, and never compared them with the outcome.

**Fix:** `verify` reports a promoted run that no entry names. `resume` creates the entry again from the run, if the registry
has no copy and no marker of its number.

A submission, the gate, `registry promote` and `registry rollback` first do the same for each outcome whose number follows
the registry's last. That costs one or two GETs per unpromoted run of the job. An incomplete run is an error, except that a rollback
reserves its number and appends an intact entry. Serving reads no outcomes, so it continues with the earlier model.

A run that started after `index/` was copied is found by one listing of the directories under `runs/`, and gets its
marker again. Runs that a marker of the registry names are skipped, so the requests do not grow with the chain.

A rollback has no outcome, so restoring the promotion after it left a damaged number, and the undone model in the lineage.
The run of that promotion now stores the preceding entries. Inferring them from `warm_start_run` was rejected, since a
run from scratch has none.

**Status:** fixed. For a run that an earlier release promoted, the number of such a rollback stays damaged.

**Test:** `tests/nightly/test_missing_entries.py`,
and the two tests of a run `promoted_during_the_copy` in `tests/service/test_copied_store.py`.

**Still open:** A run that an earlier release promoted stores no preceding entries. No fix is possible: after a
rollback to model 1 and one to model 2, the two backups were equal byte for byte, except for a retention pin under `models/`
(measured on the store in memory). A copy in key order reads that pin before the entry, and a pin does not prove a rollback.
`tests/nightly/test_missing_entries.py::test_rollback_entry_is_restored_if_an_earlier_release_promoted_the_next_run` is
expected to fail.
