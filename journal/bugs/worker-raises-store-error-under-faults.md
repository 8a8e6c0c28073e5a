# A worker ended with an uncaught `StoreError`

**Found by:** the [audit](../promise-audit.md) on MinIO with random faults.

**Symptom:** One invocation raised the error. The run had the right result.

**Cause:** Unknown. No seed was recorded.

**Status:** seen once, and without an effect on the run. No reproduction was tried apart from later fault runs, in which it was not seen.

**Test:** none.
