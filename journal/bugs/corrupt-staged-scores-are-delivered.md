# `score` delivered a part that was corrupted in the store

**Found by:** the model that wrote the test which damages each stored key.

**Symptom:** Parts that waited for their download had no checksum, so `verify` passed and `resume` wrote the altered
bytes.

**Cause:** Only task outputs and records had checksums.

**Fix:** Each part has a checksum in its Parquet metadata, because two attempts of a task need not write the same bytes.
The run's result confirms the index. `verify` and the download check both.

**Test:** `test_each_object_of_a_scoring_run_is_verified_and_never_delivered_wrongly` in
`tests/service/maintenance/test_every_object.py`.
