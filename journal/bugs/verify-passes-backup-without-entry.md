# `verify` passed a backup that lacked a promoted run's entry

**Found by:** a model that tested the operator's tools independently.

**Symptom:** A bucket was copied in key order while a night was promoted. In the copy, `verify` passed and `status` said
"promoted as model 2", but model 1 was served, and the next night became a second model 2.

**Cause:** `verify` and `resume` visited only the entries that the registry lists, and never compared them with the outcome.

**Fix:** `verify` reports a promoted run that no entry names. `resume` creates the entry again from the run, if the registry
has no copy and no marker of its number.

**Status:** open if a night trains before that. It continues from the older registry and reuses the number, and `verify` keeps
reporting the run. Reading the runs' outcomes in every lookup was rejected on paper, because it would stop serving and
training on a copy that has an intact earlier model. Restoring the entry at submission was not tried.

**Test:** `test_resume_restores_the_entry_of_a_run_promoted_during_the_copy` in `tests/service/test_copied_store.py`.
`test_next_night_does_not_reuse_a_number_promoted_during_the_copy` is expected to fail.
