# The planned zstd windows were too small

**Found by:** a model that tested the recent fixes independently.

**Symptom:** 12 partitions of `zstd --long=27` were planned at 717 MB, and ran out of memory at 1,769 MB.

**Cause:** An [earlier fix](zstd-window-plan-refuses-fitting-job.md) limited a window to the file's estimated content.
That estimate comes from the file's head.

**Fix:** The limit is five times the estimate again, with one window per stream.

**Test:** `tests/data/sampling/test_memory_sizes.py::test_planned_window_covers_a_file_whose_head_compresses_less`.
