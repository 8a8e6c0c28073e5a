# After a copy of the emulator, trained logs count as new

**Found by:** a model that tested restores independently.

**Symptom:** A job that names the same objects continues from a model that has trained on them. Its log loss is 0.4854
instead of 0.4772.

**Cause:** A copy changes the inode number in an ETag or drops its digest, and the chain compared whole ETags.

**Fix:** The chain compares their modification time and size, as the emulator does. A copy must therefore keep the times,
as the documented `cp -a` does.

**Test:** `test_object_of_a_copied_emulator_is_known_by_its_version`
