# `logs` dated a recomputed version before its `resume`

**Found by:** a model that tested repairs independently.

**Symptom:** After both copies of manifest 3 were corrupted and the run was resumed, the log had version 3 before
the `resume` that computed it again.

**Cause:** An entry gets the store's time of its record if the writer's clock differs. That was the time of the corrupt
copies, since a repair leaves them in place and writes spares.

**Fix:** A copy that has a spare is dated by its last spare. The existing listing has them, so no request is added.

**Test:** `tests/simulation/test_diagnostics.py::test_log_shows_a_recomputed_version_after_its_resume`.
