# `prune` did not report a version whose marker it had sent twice

**Found by:** a simulated test, after other changes had moved a slow request to that marker.

**Symptom:** `pruned_versions` lacked version 1, and its slices were deleted without waiting for the marker to be visible.

**Cause:** A version counted as pruned by this call only if `create` returned True, which a hedged or retried request
that meets its own first attempt does not.

**Fix:** It counts if the marker was absent before. Two concurrent calls may now both report it.

**Test:** `test_prune_reports_a_version_whose_marker_is_sent_twice` in `tests/simulation/test_checkpoints.py`.
