# After a store grew from one bucket to several, earlier models got no mirror

**Found by:** a model that tested release 785eb06d.

**Symptom:** Two models were promoted with one bucket, and a third after two buckets were added. `verify` passed, and
emptying the first bucket destroyed the target of a rollback.

**Cause:** A run knew only the buckets of its stored spec, so it had no bucket for a mirror.

**Fix:** A run of one bucket that is opened in a larger store gains the second bucket, for the mirror alone. Its own
keys and its first copy stay where they are. `verify` reports the missing mirror until a promotion or `resume` writes
it.

**Test:** `test_models_of_a_single_bucket_are_mirrored_in_an_added_one` in `tests/nightly/test_lost_buckets.py`.
