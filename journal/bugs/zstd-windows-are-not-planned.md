# The planned memory omitted zstd windows

**Found by:** a model that examined the [refusal of larger windows](zstd-long-window-refused.md).

**Symptom:** On eight partitions that were compressed as by `--long=27`, a worker took 1,444 MB instead of the predicted 511 MB.

**Cause:** Each open file holds its window of up to 128 MiB.

**Fix:** A window above 8 MiB counts like a Parquet footer: in the plan, the cursor cache and the client's concurrency.
Each stream counts one window, up to its file's estimated content. A first fix counted two, and five times that content. It
predicted 2,687 MB for this job, and refused another one that fits.
Only the first frame of a [measured file](few-large-footers-are-underestimated.md) is examined.

**Test:** `test_long_zstd_window_is_planned` in `tests/data/sampling/test_memory_sizes.py`.
