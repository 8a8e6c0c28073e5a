# A run of 0.1.0 is reported as succeeded, and then as cancelled

**Found by:** a model that reviewed the code and the journal independently.

**Symptom:** If the result arrives while `cancel` writes its record, `status` can report both states in turn.

**Cause:** For release 0.1.0, a result alone is a success, and its write cannot be ordered against the first
control record of a later release.

**Status:** open. No fix was tried, since the finished runs of 0.1.0 have nothing but a result either. Let such
runs end before an upgrade.

**Test:**
`tests/service/runs/test_outcome.py::test_success_of_an_earlier_run_is_final_despite_a_racing_cancellation`,
expected to fail.
