# `verify` passed a backup that lacked a promoted run's entry

**Found by:** a model that tested the operator's tools independently.

**Symptom:** A bucket was copied in key order while a night was promoted. In the copy, `verify` passed and `status` said
"promoted as model 2", but model 1 was served, and the next night became a second model 2.

**Cause:** `verify` and `resume` visited only the entries that the registry lists, and never compared them with the outcome.

**Fix:** `verify` reports a promoted run that no entry names. `resume` creates the entry again from the run, if the registry
has no copy and no marker of its number.

A submission, the gate, `registry promote` and `registry rollback` first do the same for each outcome whose number follows
the registry's last. That costs one or two GETs per run of the job. An incomplete run is an error, except that a rollback
reserves its number and appends an intact entry. Serving reads no outcomes, so it continues with the earlier model.

**Status:** open for a run that started after `index/` was copied, until `prune --all` restores its marker. The store's
interface has no listing of directories, so finding it would take a listing of every run's objects. That was not built.

**Test:** `tests/nightly/test_missing_entries.py`, where `test_entry_of_an_unindexed_run_is_restored` is expected to fail,
and the two tests of a run `promoted_during_the_copy` in `tests/service/test_copied_store.py`.
