# Unchanged local files are refused after an upgrade from 64e03f7

**Found by:** a model that tested release 785eb06d

**Symptom:** A nightly job on a growing directory was refused every night, because its files "replaced" trained ones.

**Cause:** The specs of that release have no digest of a local file, but only the ETag of its copy.

**Fix:** Such a file is known by its path and size.

**Test:** `test_local_file_without_a_recorded_digest_is_known_by_its_path_and_size` in
`tests/nightly/test_chain_matching.py`.
