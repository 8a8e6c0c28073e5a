# An attached client restarted the training fleet during a replay of the join

**Found by:** a model that tested repairs under kills on real workers. No release had the bug.

**Symptom:** A join's answer was lost during the training, and all workers of its replay died once. The run then stalled.

**Cause:** The client took the open round from the manifests, which showed a round of the training. The workers see the replay's records instead.
The growth of the memory after a kill had the same error.

**Fix:** Both use `read_launch_state`, like the watchdog.

**Test:** `test_a_client_relaunches_the_fleet_of_a_replay` in `tests/simulation/test_stage_fleets.py`.
