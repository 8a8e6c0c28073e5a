# Two modules that loaded an export in `forward` deadlocked

**Found by:** a model that read the code for an [intermittent hang](test-worker-hung-once.md).

**Symptom:** Concurrent calls of `predict` never returned if the module loads another export in `forward`.

**Cause:** A build takes the lock on the random state and then the one on PyTorch's settings. A thread in `forward`
already holds the settings, so it took the two in the opposite order.

**Fix:** A thread releases its hold on the settings while it waits for the random state.

**Test:** `tests/models/families/pytorch/test_global_state.py`.
