# After a restore, an early run replaced the scheduled night

**Found by:** a model that tested scheduled submissions independently.

**Symptom:** A run from before `schedule.time` stopped the submission, if the store was copied after that time.

**Cause:** The run's start was the modification time of its index marker, which a copy changes. The marker also follows
inspection, tuning and uploads, so a run that had listed its logs before `schedule.time` could count without a restore.

**Fix:** The spec has the new optional field `listing_time`, which must not precede `schedule.time`. For a spec of an earlier
release, `submit_time` is compared. Both are on the client's clock, so the marker's time must still agree.

**Test:** `test_early_run_with_a_later_marker_does_not_replace_the_submission` and
`test_run_that_listed_its_logs_early_does_not_replace_the_submission` in `tests/service/scheduling/test_outcomes.py`.
