# Loading a network hangs in a forked process

**Found by:** a model that tried the API in a process pool.

**Symptom:** After the parent had predicted with a `dcn` export, loading one in a forked process never returned.

**Cause:** Copying the tensors started OpenMP's threads, which a fork lacks.

**Fix:** The copy uses one thread, like prediction.

**Test:** `tests/models/serving/test_forked_prediction.py`
