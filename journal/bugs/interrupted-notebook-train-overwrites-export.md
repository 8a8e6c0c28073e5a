# An interrupted `train` continues in a notebook

**Found by:** a model that tested the clients independently.

**Symptom:** The interrupted call went on, and later replaced the export of the next call.

**Cause:** Under a running event loop, the call runs in a thread, which nothing cancelled.

**Fix:** An exception in the waiting thread cancels the coroutine and waits for its cleanup.

**Test:** `tests/core/test_interrupts.py`
