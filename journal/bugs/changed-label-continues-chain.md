# A chain continues after its label changes

**Found by:** a model that tested release 785eb06d

**Symptom:** After `data.label` changed to another column, the night continued the old model on one day, and was
promoted.

**Cause:** The labels were compared only if a job had several.

**Fix:** Their names and conditions are always compared.

**Test:** `test_chain_refuses_another_label` in `tests/nightly/test_chain.py`.
