# `train` fails in a thread that outlives the main thread

**Found by:** a model that tested the Python API independently.

**Symptom:** `RuntimeError: cannot schedule new futures after interpreter shutdown`.

**Cause:** When the main thread ends, Python stops every `ThreadPoolExecutor`, including asyncio's, before it
joins the other threads.

**Status:** open. Join the thread in the main thread. Two designs were considered and not built. Delaying the
shutdown needs the private `threading._register_atexit`, and does not help a call that starts afterwards. An
executor of our own would have to replace every pool of the client and asyncio's default one.

**Test:** `tests/service/test_calling_thread.py`, which is expected to fail.
