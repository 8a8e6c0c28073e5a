# A run of an earlier kernel version is neither resumed nor repaired

**Found by:** a model that reviewed the code and the journal independently.

**Symptom:** `resume` refuses the run.

**Cause:** The installed kernels would compute other bits than the run's committed versions have.

**Status:** open, since a fix would keep every earlier kernel. The error names the `warm_start_version` that
continues the run, which `test_stalled_run_of_the_release_continues_in_a_copy` checks.

**Test:** none.
