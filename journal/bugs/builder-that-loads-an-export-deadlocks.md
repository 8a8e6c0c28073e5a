# A builder that loaded an export never returned

**Found by:** a model that tested the changes to serving independently.

**Symptom:** Training and `predict` hung if the builder used `load_model(path).network`.

**Cause:** The builder held the lock on PyTorch's settings exclusively, and the nested build waited for it.

**Fix:** A nested call releases the thread's hold, and afterwards takes it again with the settings that the outer code
had selected.

**Test:** `test_builder_can_use_an_export_and_keeps_its_settings` in `tests/models/families/pytorch/test_module_loading.py`.
