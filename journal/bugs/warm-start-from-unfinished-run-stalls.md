# The warm start that a refused `resume` names stalled

**Found by:** a model that tried that warm start on an unfinished run of 785eb06d with a label join.

**Symptom:** The new run stalled, because the base's `result.json` was missing.

**Cause:** `read_model` looks for the result of a run with stages. Also, the error named the latest version, whose
slices are not stored whole between checkpoints.

**Fix:** An unfinished base is read directly, and both the error and the check of `warm_start_version` use its last checkpoint.

**Test:** `tests/released/test_changed_readers.py::test_refusal_names_a_warm_start_that_works_between_checkpoints`
