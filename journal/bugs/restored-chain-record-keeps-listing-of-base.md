# A restored chain record had the listing of its base

**Found by:** a model that read the code, and then reproduced it.

**Symptom:** The record that `resume` derived differed from the one that a reader derives without it. Its last listing was the
base's, and an unfinished base was read as a finished one.

**Cause:** `restore_chain_record` ignored `listed_count` and `warm_start_version`.

**Fix:** `derive_record` follows the rules of `read_chain`.

**Test:** `test_restored_record_equals_the_one_that_a_reader_derives` in `tests/nightly/test_chain.py`.
