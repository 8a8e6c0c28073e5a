# A warm start loaded tensors under the wrong names

**Found by:** a model that tested serving independently.

**Symptom:** After two lines of `__init__` were exchanged, a warm start exchanged two tables, and the AUC fell from
0.749 to 0.699.

**Cause:** Slices held tensors by position and without names.

**Fix:** Tensors are ordered by name, and a warm start fails with the first name or shape that differs. A chain from an
earlier release keeps its order of registration, which is checked from its first new run on. See [pinned
modules](../pinned-modules.md).

A base of an earlier release has no names, so its first warm start checks that the loaded module has the base's digest.

**Test:** `tests/models/families/pytorch/test_pinned_code.py::test_warm_start_matches_tensors_by_name_and_shape`.
