# A program could hang at its exit

**Found by:** a model that read the code for an [intermittent hang](test-worker-hung-once.md).

**Symptom:** On Python 3.11.7, a program that had imported the client never exited, if a garbage collection began at
one allocation of the [exit handler](../exit-abort.md). It was shown by setting the collector's threshold, and was not
seen otherwise.

**Cause:** `sys._current_frames` allocates while it holds the interpreter's thread list lock. A collection that frees a
`threading.local` needs the same lock (CPython's gh-106883).

**Fix:** The collector is disabled during that call.

**Test:** `tests/core/test_concurrency.py::test_garbage_collection_does_not_deadlock_the_exit_handler`.
