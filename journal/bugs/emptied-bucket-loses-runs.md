# An emptied bucket loses committed versions and schedules

**Found by:** a model that reviewed the documented limits.

**Symptom:** After one of several buckets is emptied, a run's version is damaged. If it was the first bucket, the run
and all schedules are gone.

**Cause:** Only the registry and its models have a mirror.

**Status:** open for runs. A store with one bucket has no fix, and [two prototypes](../lost-buckets.md#runs) for several buckets failed. A mirror of schedules was rejected at first, because it could
restore a removed schedule, and [now has revisions](emptied-bucket-deletes-schedules.md).

**Test:** `tests/nightly/test_lost_buckets.py::test_committed_version_of_a_run_is_readable_after_one_bucket_is_emptied`
is expected to fail. `test_schedule_exists_after_the_first_bucket_is_emptied` in that file covers the schedules.
