# Directory markers kept a deleted run listed as damaged

**Found by:** a model that fixed a related bug.

**Symptom:** After a run was deleted by a tool that leaves directory markers, `prune --all` did not remove it from
`list`.

**Cause:** The marker of an emptied directory counted as an object of the run.

**Fix:** A run is deleted if it has only empty objects.

**Test:** `tests/service/test_copied_store.py::test_directory_markers_do_not_keep_a_deleted_run_listed`
