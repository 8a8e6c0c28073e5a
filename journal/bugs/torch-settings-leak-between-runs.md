# One builder's PyTorch settings changed a later run

**Found by:** a model that tested concurrent runs independently.

**Symptom:** After a module had called `torch.set_float32_matmul_precision`, a `dcn` job in the same warm process got
another digest.

**Cause:** Only the thread count and the deterministic mode were set before a computation.

**Fix:** A builder is imported and called under PyTorch's defaults. The settings that it leaves apply only while its own
module computes, and the caller's are restored afterwards. So do its global hooks and its replacements of
PyTorch's functions. Those of an installed library stay, because its import would not repeat them for the next builder. See
[pinned modules](../pinned-modules.md).

**Test:** `tests/models/families/pytorch/test_pinned_code.py::test_settings_apply_only_to_the_module_that_selects_them`.
