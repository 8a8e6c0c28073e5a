# After a restore, an early run replaced the scheduled night

**Found by:** a model that tested scheduled submissions independently.

**Symptom:** A run from before `schedule.time` stopped the submission, if the store was copied after that time.

**Cause:** The run's start was the modification time of its index marker, which a copy changes.

**Status:** open. Also comparing `RunSpec.submit_time` passed this test, but failed four tests of late submissions,
and was undone. The likely cause is the `submit_time` of 0 in `tests/service/idle_runs.py`.

**Test:** `test_early_run_with_a_later_marker_does_not_replace_the_submission` in `tests/service/scheduling/test_outcomes.py`
is expected to fail.
