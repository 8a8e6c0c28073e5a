# An undone model returned through an unpromoted run

**Found by:** a model that tested the operator's commands independently.

**Symptom:** A run was promoted whose base awaited approval and had continued from a model that was rolled
back.

**Cause:** The gate examined only the direct base.

**Fix:** It follows the bases until it reaches a model of the registry. A deleted run in between ends that
search.

**Test:**
`tests/nightly/test_transient_errors.py::test_undone_model_does_not_return_through_a_run_that_was_never_promoted`
