# A paused scoring worker added its part to the next output

**Found by:** a model that tested the core under faults.

**Symptom:** A worker was paused at the write of a part, while its run was cancelled and another run filled the emptied URL.
The output then had every row twice.

**Cause:** The worker's exit on the cancellation ended the task before its check of the owner and its deletion.

**Fix:** An exiting worker gives each write and its check 3 s, within its lifetime. The deletion is repeated meanwhile: with a
single one, the first attempt arrived just after it, and the script still failed.
A part still stays if its worker is
killed in between, or if a request arrives after the deletion, because no write can depend on another key. `_SUCCESS` does
not name such a part, and `verify` now reports it.

**Test:** `test_exiting_worker_removes_its_late_part_from_the_next_output` and
`test_verify_reports_a_part_of_another_run_at_the_url` in `tests/service/serving/test_score_ownership.py`.
For the part that stays, `test_request_of_a_dead_worker_adds_no_part_to_the_next_output` is expected to fail.
