# The tutorial's test could lose its port

**Found by:** a model, in one failed run on a machine with many other emulators.

**Symptom:** `curl` returned an empty response.

**Cause:** Not confirmed. The test chose a free port and released it about a minute before the server started, so another server could take it and answer.

**Fix:** The test holds the port with `reserve_port`.

**Test:** `tests/docs/test_tutorial.py`
