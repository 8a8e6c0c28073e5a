# `prune` on a copy deleted the original's versions

**Found by:** a model that tested upgrades, backups and restores independently.

**Symptom:** `prune --all` with the platform file of a copy deleted 3 of 4 versions in the original buckets.

**Cause:** Only the spec was read from the platform's buckets. All other keys came from `spec.buckets`.

**Fix:** `read_run` renames the buckets of a spec that it finds in another store, by their indices, also in
the input files. The spec's digest stays that of the stored bytes. A copy with too few buckets is refused.
Always taking the platform's list was rejected: the stripe depends on the bucket count, and the emulator of a
command may have another count than that of the job.

**Test:** `tests/service/test_copied_store.py::test_commands_on_a_copy_neither_read_nor_change_the_original`
