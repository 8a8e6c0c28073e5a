# A join answer that was lost before the gate kept the verdict open for good

**Found by:** a model that tested release 785eb06d.

**Symptom:** `train` and every `resume` exited with 0, and the model was never promoted.

**Cause:** The gate took the candidate's damaged answer for a failed comparison, and the repair checked only the final
version.

**Fix:** After an open verdict, the gate checks the answers and replays the join. A healthy night reads nothing more.

**Test:** `test_answer_that_is_lost_before_the_gate_is_computed_again` in
`tests/service/maintenance/test_every_object.py`.
