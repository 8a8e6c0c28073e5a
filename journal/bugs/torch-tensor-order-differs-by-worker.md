# Workers merged different tensors into each other

**Found by:** a model that tested serving independently.

**Symptom:** A module that filled a `ModuleDict` from a `set` succeeded, and every export failed on its digest.

**Cause:** Slices held tensors in the order of registration, which depends on each process's string hashes.

**Fix:** New chains order tensors by name, and every slice and delta lists the names and shapes. A module whose
`forward` also depends on the order is detected by its outputs for fixed inputs. See [pinned
modules](../pinned-modules.md).

**Test:** `tests/models/families/pytorch/test_pinned_code.py::test_warm_start_matches_tensors_by_name_and_shape` and
`tests/models/families/pytorch/test_pinned_code.py::test_export_is_not_served_by_a_module_that_differs_between_processes`.
