# No round of a join of release 785eb06d could be replayed

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** `resume` said that round 0 differed from the committed one, and blamed the logs.

**Cause:** A manifest's digest covers its revision, which had five new fields.

**Fix:** A manifest omits those fields if they have their defaults. A test computes the digests of the archived
manifests again, so any further field fails it.

**Test:** `test_replayed_manifests_would_get_their_released_digests` in `tests/released/test_stream_store.py`.

The first fix omitted them only from the digest. The simulation's checker, which hashes the stored fields, refused that.
