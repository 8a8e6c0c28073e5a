# A refused `resume` hid the later snapshots of live workers

**Found by:** a model that tested the recent fixes independently.

**Symptom:** `resume` refused a limit as too small, and the worker continued until it was killed. The bill on MinIO had 31
of 412 PUTs.

**Cause:** `resume` had copied the worker's entry to the next sequence number, which hid the key that the worker kept
overwriting. An interrupted `resume` had the same effect. A failed snapshot also waited for a whole further step.

**Fix:** The adjusted amount is an empty key with the same sequence number. It hides neither a snapshot nor the writer's next
entry. A failed snapshot is repeated after the smallest step.

**Test:** `test_a_refused_resume_hides_no_later_snapshot` and `test_a_failed_snapshot_is_repeated_before_the_next_is_due` in
`tests/simulation/test_metering.py`.
