# The gate crashed after a layer was added

**Found by:** a model that tested the nightly chain independently.

**Symptom:** `train` and `registry promote` ended with "could not broadcast input array".

**Cause:** The incumbent's slices were loaded into the edited module, and the gate did not expect a `ValueError`.

**Fix:** Other code, and other tensors, raise a `ModelError` that names the difference, which the gate records as
`comparison_error`.

**Test:** `tests/models/families/pytorch/test_pinned_code.py::test_gate_does_not_score_the_incumbent_with_edited_code`.
