# `http_proxy` breaks the local emulator

**Found by:** a model that tested the emulator and its machines independently.

**Symptom:** `train` sent signed requests for its own emulator to the proxy, and failed.

**Cause:** The two S3 clients and the Lambda client used the environment's proxy for every endpoint.

**Fix:** All three bypass the proxy for a loopback endpoint. Other endpoints follow `http_proxy` and
`no_proxy`.

**Test:** `tests/platforms/test_local_environment.py`
