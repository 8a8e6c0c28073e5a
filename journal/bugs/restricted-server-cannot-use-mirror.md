# A server with the documented permissions could not read the mirror

**Found by:** a model that tested release 785eb06d.

**Symptom:** After one bucket was emptied, `registry export` failed with the 403 of the first absent key.

**Cause:** S3 answers 403 instead of 404 unless the caller may list the whole bucket, and most readers raised that
before they tried the mirror.

**Fix:** The registry's readers use `RestrictedClient`, which lists the key's directory after a refusal. For such a
server, a poll sends up to 4 more listings, or $0.17 a day at one poll in 10 s (projected at list prices). Other callers
send none.

**Test:** `test_restricted_server_reads_a_registry_without_a_bucket_or_markers` in
`tests/service/serving/test_model_sources.py`.
