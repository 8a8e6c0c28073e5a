# `holdout_fraction` crashed on a sampled range without rows

**Found by:** a model that tested the fixes of sampling independently.

**Symptom:** An input above 64 MiB with a file that had only a header ended with a `ValueError`.

**Cause:** An empty batch has no `split_hashes`, and was concatenated with batches that have them.

**Fix:** `concatenate_batches` takes arrays only from batches that have rows, which covers all its callers.

**Test:** `tests/data/test_empty_samples.py`.
