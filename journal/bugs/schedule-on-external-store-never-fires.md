# A schedule on an external store never fires

**Found by:** a model that tested the operator's tools independently.

**Symptom:** `schedule` accepted a job on MinIO, and its date stayed `pending` although `scatterfit
emulator` ran.

**Cause:** `emulator` ignored the platform file and watched only its own store. The function
emulator of an external store lived only as long as one command.

**Fix:** If `--platform` or `SCATTERFIT_PLATFORM` names an external store, `emulator` serves the
functions of that store, and its watchdog checks the store from the start. `schedule` names that
command. Also serving an emulated store was rejected, because the printed `export` line would then
lead users away from their store.

**Test:**
`tests/platforms/test_external_store.py::test_emulator_command_runs_the_schedules_of_the_store`.
