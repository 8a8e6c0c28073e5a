# `train` advised resuming a deleted run

**Found by:** a model that tested release 785eb06d.

**Symptom:** After the first bucket was emptied during a promotion, the error's note said to resume the run.

**Cause:** The note was added to every error after a success.

**Fix:** If both copies of the spec are absent, the note says so.

**Test:** `test_error_of_a_deleted_run_does_not_advise_a_resume` in `tests/service/test_client_outcomes.py`.
