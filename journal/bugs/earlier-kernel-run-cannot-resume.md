# A run of an earlier kernel version is neither resumed nor repaired

**Found by:** a model that reviewed the code and the journal independently.

**Symptom:** `resume` refuses the run.

**Cause:** The installed kernels would compute other bits than the run's committed versions have.

**Status:** a documented limit: a run never mixes two kernel versions, and a fix would keep every earlier
kernel and reader. Nothing is lost. A run on a frame was cancelled at version 6 of 40 by kernel version 4. This release
verified it, kept its inputs and its last version in `prune --all`, and continued it with the `warm_start_version` that
the error names. Its own release then resumed it to its reference digest.

**Test:** `tests/service/test_copied_store.py::test_stalled_run_of_the_release_continues_in_a_copy`

The next test, `test_stalled_run_of_the_release_resumes`, is expected to fail.
