# A late `_SUCCESS` marked an emptied output as complete

**Found by:** a model that tested the core under faults.

**Symptom:** A worker was paused at its write of `_SUCCESS`. After `cancel` and the deletion of the parts, the prefix had
only that file.

**Cause:** The check after the write looked only for another owner, and the cancellation ended the worker before it.

**Fix:** The check also lists the parts, and an exiting worker gives it 3 s. That costs a listing and two reads for each run.
A worker that is killed between the late write and its check still leaves the file, which no store can prevent without a
condition on another key.

**Test:** `test_late_index_does_not_mark_an_emptied_output_complete` in `tests/service/serving/test_score_ownership.py`.
