# `verify` skipped the registry if the run had no outcome

**Found by:** a model that tested release 785eb06d.

**Symptom:** The first bucket was restored from before a promotion. The registry served the run through its mirror, and
`verify` printed "valid".

**Cause:** Only the run's outcome told whether the registry had a copy.

**Fix:** An entry that names the run counts too. The copies are then checked and restored through their own spec, since
the run may lack its last rounds.

**Test:** `test_registry_is_verified_although_the_first_bucket_lacks_the_outcome` in
`tests/service/maintenance/test_every_object.py`.
