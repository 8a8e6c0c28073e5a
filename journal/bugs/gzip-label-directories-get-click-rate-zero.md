# Gzip files in label directories got a click rate of 0

**Found by:** a model that tested workers independently.

**Symptom:** The run succeeded with 94.5% of the gain, and its export had `positive_rate` 0.

**Cause:** Few files were drawn, by size, so none was under `label=1/`.

**Fix:** Each partition is sampled and counts with exactly its size, also in the tuning sample. A run fails if its
exact click rate is more than 8 times above or below the sampled one.

**Test:** `tests/data/sampling/test_sample_coverage.py::test_label_directories_give_the_click_rate`,
`tests/service/test_storage_layouts.py`.
