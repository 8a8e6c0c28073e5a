# Refused requests end `train` without a result

**Found by:** a model that checked recorded histories of clients independently.

**Symptom:** 403 responses for 3 s gave exit status 1 and no run id, while the run went on.

**Cause:** The follower handled outages, but no other error of the store.

**Fix:** Any store error gives a stall with the run id, the store's response and the last version that
was read.

**Test:** `tests/service/test_client_outcomes.py`
