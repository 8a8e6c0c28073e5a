# Renaming the project directory hides all runs

**Found by:** a model that tested machine faults independently.

**Symptom:** After the project directory was renamed under a running emulator, `status` found no
run.

**Cause:** The emulator used absolute paths, and answered 404 for each file that they no longer
named.

**Fix:** The store's working directory is its data directory, and the function emulator keeps its
path relative.

**Test:**
`tests/emulator/test_host_conditions.py::test_project_directory_can_be_renamed_under_a_running_emulator`.
