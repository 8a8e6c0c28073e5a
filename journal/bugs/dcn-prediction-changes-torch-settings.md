# A prediction changed the caller's PyTorch settings

**Found by:** a model that tested serving independently.

**Symptom:** After one `predict`, the application had one thread and only deterministic algorithms.

**Cause:** Both were set before each computation, and never restored.

**Fix:** They are scoped like the other settings.

**Test:** `tests/models/families/pytorch/test_pinned_code.py::test_caller_keeps_its_threads_and_nondeterministic_algorithms`.
