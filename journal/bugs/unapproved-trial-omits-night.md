# A trial that awaited approval replaced the scheduled night

**Found by:** a model that tested scheduled submissions independently.

**Symptom:** After `train --set registry.require_approval=true` for the due date, the schedule submitted nothing. No model
was promoted, and `schedules --check` exited with 0.

**Cause:** Any run that passed the gate replaced the submission, even if it served no model.

**Fix:** Only a promoted run replaces the submission, which does not wait for a run that requires approval. The cost is a
second candidate if an operator trains a late date of a job that does require approval.

**Undone:** Omitting such a run from the date's outcome. An operator who repeats a refused night with `require_approval`
stores the same objects as a trial, and the documented outcome of that is `awaiting_approval`.

**Test:** `test_unapproved_run_neither_replaces_nor_delays_the_submission` in `tests/service/scheduling/test_outcomes.py`.
