# A small CSV file with short values differed from Parquet

**Found by:** a model that tested formats independently.

**Symptom:** 39 MiB of one-digit numbers gave another digest than the same rows in Parquet.

**Cause:** Parsed rows were limited to 128 MiB, and such a value takes four times its text.

**Fix:** The limit is 256 MiB, that of resident rows. Rows that take more, such as those with mostly empty numbers or
very many crosses, are still sampled, since every worker would hold them.

**Test:** `tests/data/sampling/test_sample_coverage.py::test_small_input_has_no_estimate_of_its_size`.
