# An edit of the builder changed a started run

**Found by:** a model that tested concurrent runs independently.

**Symptom:** A run that was resumed after an edit succeeded with a digest that neither version of the module gives.

**Cause:** Every invocation imported the current source, and the spec did not identify it.

**Fix:** The spec has a digest of each source file, and a worker with other code stalls the run before it imports that
code. An export has the digests too, so `predict` refuses edited code. See [pinned modules](../pinned-modules.md).

**Test:** `tests/models/families/pytorch/test_pinned_code.py::test_run_stalls_until_its_edited_code_is_restored`.
