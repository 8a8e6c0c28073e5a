# `train` fails in a thread that outlives the main thread

**Found by:** a model that tested the Python API independently.

**Symptom:** `RuntimeError: cannot schedule new futures after interpreter shutdown`.

**Cause:** When the main thread ends, Python stops every `ThreadPoolExecutor`, including asyncio's, before it
joins the other threads.

**Status:** a documented limit. Join the thread in the main thread. Two prototypes were run once each on Python 3.11:

| Prototype | The main thread ends during the call | It ends before the call |
| --- | --- | --- |
| A hook of `threading._register_atexit` waits for the call | Succeeds | Fails |
| The call resets `concurrent.futures.thread._shutdown` | Fails | Succeeds |

A fix needs both. They use private names of CPython, and the second reopens every executor of the calling program,
so neither was kept. An executor of our own would have to replace every pool of the client and asyncio's default one.

**Test:** `tests/service/test_calling_thread.py`, which is expected to fail.
