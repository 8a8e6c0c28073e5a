# An upgraded server could not read a registry without markers

**Found by:** a model that tested release 785eb06d.

**Symptom:** `registry export` and `registry list` failed with AccessDenied for a listing of `index/`.

**Cause:** Without markers, the registry looks for promoted runs, which a server may not list.

**Fix:** A read-only caller goes on after that refusal.

**Test:** `test_restricted_server_reads_a_registry_without_a_bucket_or_markers` in
`tests/service/serving/test_model_sources.py`.
