# The gate scored the incumbent with the candidate's code

**Found by:** a model that tested the nightly chain independently.

**Symptom:** An edit that dropped two fields was promoted, with 1.03 times the incumbent's log loss.

**Cause:** Both models were built from the current source, so the edit harmed both equally.

**Fix:** If both runs pin one module with different digests, the comparison fails and names it. The cost is that the
night after any edit of the code needs `registry promote` or `registry.require_comparison = false`. See [pinned
modules](../pinned-modules.md).

**Test:** `tests/models/families/pytorch/test_pinned_code.py::test_gate_does_not_score_the_incumbent_with_edited_code`.
