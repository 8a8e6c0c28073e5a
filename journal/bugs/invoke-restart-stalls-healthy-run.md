# A restart of the Invoke machine stalls a healthy run

**Found by:** a model that tested several machines

**Symptom:** When the Invoke machine was killed within 6 s of the launch, the attached client recorded "cannot
invoke" for a run that was committing.

**Cause:** The lost connection of a running invocation counted as a rejection, and the failure of its
repetition as a failed launch.

**Fix:** That repetition may fail silently, and a launch fails only if no worker has claimed an index.

**Test:** `tests/platforms/test_invocation_retries.py` and `tests/simulation/test_observers.py`.
