# A throttled invocation changed a PyTorch model

**Found by:** a model that tested the workers independently.

**Symptom:** One 429 response to a handover changed the digest of a module that calls `random.random()`.

**Cause:** botocore drew its backoff from Python's global generator, in another thread, while the task had seeded it.

**Fix:** The launcher keeps botocore's retry conditions and delays, but draws from the system's generator.

**Test:** `tests/platforms/test_invocation_retries.py`.
