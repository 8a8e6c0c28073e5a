# `prune --all` missed uploads in further buckets

**Found by:** a model that tested the emulator and several machines independently.

**Symptom:** The uploads of a killed submission with `emulator.bucket_count = 16` stayed.

**Cause:** The command's emulator had 8 buckets. It listed only those, and derived the lease's bucket from
their count.

**Fix:** The emulated platform finds its further buckets, and the lease, the heartbeat and the completion
marker are searched in every bucket.

**Test:**
`tests/service/maintenance/test_pruning.py::test_uploads_in_more_buckets_than_the_emulator_has_now_are_pruned`
