# A load during an export reported damage

**Found by:** a model that tested serving independently.

**Symptom:** 17 loads during 30 exports raised "the parameters do not match model_digest".

**Cause:** `load_model` opened the file twice, and paired the old description with the new tensors.

**Fix:** It reads both through one open file.

**Test:** `tests/models/serving/test_export_integrity.py::test_load_returns_one_model_if_an_export_replaces_the_file`.
