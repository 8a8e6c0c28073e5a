# A run of 0.1.0 is reported as succeeded, and then as cancelled

**Found by:** a model that reviewed the code and the journal independently.

**Symptom:** If the result arrives while `cancel` writes its record, `status` can report both states in turn.

**Cause:** For release 0.1.0, a result alone is a success, and its write cannot be ordered against the first
control record of a later release.

**Fix:** After the first record that orders the outcome, `cancel` looks for the result again. If there is one, it
accepts it and reports the success. A reader between those two writes still sees `cancelled`, and if `cancel` is killed
there, `resume` accepts the result.

**Test:**
`tests/service/runs/test_outcome.py::test_success_of_an_earlier_run_is_final_despite_a_racing_cancellation`
