# A bit error raised an exception in a forked process

**Found by:** a model that tested the fixes of liveness independently.

**Symptom:** One inverted bit in a listing or an object raised `ValueError` or `StoreError` instead of a retry.

**Cause:** The [store client of a forked process](api-fails-in-forked-process.md) did not treat the errors of
botocore's parser and checksum as transient.

**Fix:** It retries them.

**Test:** `tests/storage/test_boto_store.py`.
