# A builder's patches of PyTorch reach other runs

**Found by:** a model that fixed the leak of PyTorch's settings.

**Symptom:** After a builder's module has replaced a method of `nn.ReLU`, a `dcn` job in the same process has another
digest.

**Cause:** All builders of a process share one `torch` package.

**Status:** open. PyTorch's settings are scoped to a module, but arbitrary patches cannot be listed and undone. That
needs one process per run, which Lambda offers only after an error.

**Test:** `tests/models/pytorch/test_pinned_code.py::test_patch_of_pytorch_does_not_reach_another_run`, which is
expected to fail.
