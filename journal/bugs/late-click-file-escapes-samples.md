# A file of late clicks escaped the samples

**Found by:** a model that tested the known limits independently.

**Symptom:** A small file with 40% of the clicks, shortly before the end, left 86% of the gain.

**Cause:** Only the last file had a sample of its own.

**Fix:** Up to 1 GiB, all labels are counted in blocks of 128 rows. Above, every file is probed, or among many files
the smallest and the last ones. Concentrated rows with under 1% of the rarer label are ignored unless they end the
input, so that one burst does not cause a refusal.

**Test:** `tests/data/order/test_runs.py::test_late_clicks_are_spread_over_the_rounds`.

**Status:** Fixed at any size. [The workers' counts](../counted-labels.md) have replaced those of the client: see
`test_clicks_in_the_middle_of_a_very_large_file_are_found`.
