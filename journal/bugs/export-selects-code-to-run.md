# A model file selected code to run

**Found by:** a model that tested serving independently.

**Symptom:** `predict` imported and called a builder that had been written into the metadata of an `fm` export.

**Cause:** The file's description selected the family, the builder and its directory, and nothing asked the caller.

**Fix:** `load_model` refuses type `torch` with the builder's name, unless it gets `trust_code=True` (`predict
--trust-code`). Callers of `torch` exports must add that option.

**Test:** `tests/models/families/pytorch/test_served_model.py::test_builder_of_an_export_runs_only_if_it_is_trusted`.
