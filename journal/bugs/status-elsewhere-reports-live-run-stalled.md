# `status` in another directory reports a live run as stalled

**Found by:** a model that tested the operator's tools independently.

**Symptom:** On an external store, `status`, `list` and `schedules --check` in another directory
reported a healthy run as stalled "because the emulator was stopped", and `resume` there replaced
its workers.

**Cause:** Every command started a function emulator in its working directory, and took that
emulator's lack of invocations for the death of the fleet.

**Fix:** Each record of the ledger has its launch epoch, and a lack of invocations counts only if
the ledger has the run's current launch. Otherwise the state follows from the store, as on AWS.
Asking only whether the ledger knows the run is not enough, because a run can be resumed in another
directory. The cost: in another directory, or with a ledger of an earlier release, a dead fleet is
reported after the stall timeout, and `resume` observes it for up to 30 s.

**Test:**
`tests/platforms/test_external_store.py::test_live_run_is_running_and_keeps_its_workers_in_another_directory`
and `test_only_the_directory_of_the_current_launch_reports_dead_workers`.
