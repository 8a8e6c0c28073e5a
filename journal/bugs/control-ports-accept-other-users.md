# The Runtime API and the link port accept anyone

**Found by:** a model that reviewed the emulator.

**Symptom:** Another user of the machine could take a worker's events or end it through its Runtime
API. The link port, which also kills and pauses workers, accepted any connection.

**Cause:** Neither protocol had authentication.

**Fix:** The link port sends a challenge, which the store signs with the root credentials. Lambda's
runtime client can send no secret: a path in `AWS_LAMBDA_RUNTIME_API` would break its report of
initialization errors. So the Runtime API asks the kernel for the owner of the client's socket, and
answers 403 to other users. On a kernel without socket diagnostics, it reads the owner from
`/proc/net/tcp`, which is slower.

**Test:** `tests/emulator/test_access.py`.
