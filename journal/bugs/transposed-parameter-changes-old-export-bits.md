# A transposed parameter changed the bits of an old export

**Found by:** a model that tested the changes to serving independently.

**Symptom:** A `torch` export of 64e03f7 predicted other last bits.

**Cause:** Loading made every parameter contiguous, as training does, which selects another kernel.

**Fix:** An export without a pin keeps its strides. The exception is a module whose parameters share a storage, which
could otherwise be [served wrongly](torch-shared-storage-served-wrongly.md).

**Test:** `test_export_without_a_pin_keeps_its_strides_unless_storage_is_shared` in
`tests/models/families/pytorch/test_module_loading.py`.
