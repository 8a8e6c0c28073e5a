# An assignment to `parameter.data` discarded training

**Found by:** a model that tested the workers independently.

**Symptom:** A module with `weight.data = weight.data.clamp(...)` succeeded with an untrained weight, or could not be
exported.

**Cause:** The optimizers kept NumPy views of storage that the parameter had left.

**Fix:** After each backward pass, `WorkingCopy` copies an assigned value into the optimizer's storage, and points the
parameter at it again. A replaced parameter or a reshaped tensor fails the run by name. The cost is one pointer
comparison per parameter and step.

**Test:** `tests/models/families/pytorch/test_served_model.py::test_assignment_to_parameter_data_equals_the_change_in_place`.
