# A zstd file with a window above 128 MiB is refused

**Found by:** a model that tested input formats independently.

**Symptom:** `zstd --long=31` gave the error "corrupt zstd data".

**Cause:** The library limits the window, as the `zstd` command does by default.

**Status:** open. The error names the limit and the remedy. Raising it would add up to 2 GiB for each open
file to a worker's memory, which the planner cannot know for the files that it does not sample. DuckDB, pandas
and Arrow refuse the same file.

**Test:** `test_zstd_window_above_the_limit_is_named` in `tests/data/text/test_damaged_text.py`.

`test_zstd_window_of_2_gib_is_read` is expected to fail.
