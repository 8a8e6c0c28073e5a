# An interrupted export left the old `model.json`

**Found by:** a model that tested the operator's tools independently.

**Symptom:** After SIGTERM, `model.json` described another model than `model.safetensors`.

**Cause:** The files are replaced one after the other.

**Fix:** The main thread defers SIGHUP, SIGINT and SIGTERM until both are written. SIGKILL can still separate them,
because no system call replaces two files at once. Only `model.safetensors` is ever loaded.

**Test:** `tests/models/test_export_integrity.py::test_signal_during_an_export_is_delivered_after_both_files`.

For the open case, `test_killed_export_leaves_the_description_of_its_model` in
`tests/models/test_export_integrity.py` is expected to fail.
