# Unchanged local files counted as new

**Found by:** a model that tested the operator's tools independently.

**Symptom:** Two nights with a filter of seven days on an unchanged directory formed a chain, on 86% trained rows.

**Cause:** The same file names counted as new rows unless their ETags were equal, and local files have none.

**Fix:** The [stored digests decide](rewritten-files-repeat-rows-of-chain.md).

**Test:** `tests/service/submission/test_repeated_rows.py::test_window_on_unchanged_local_files_starts_from_scratch`.
