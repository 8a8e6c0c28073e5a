# Numeric bins came from two files

**Found by:** a model that tested large inputs independently.

**Symptom:** With hourly gzip files of 70 MB, a time-of-day feature had bins for two hours, and the AUC was 0.617
instead of 0.691.

**Cause:** The sample consisted of 192 MiB of whole files.

**Fix:** The sample adds the heads of up to 128 units, and such a sample gets 64 quantiles. See [the
design](../input-sampling.md) for the cost.

**Test:** `tests/data/sampling/test_sample_coverage.py::test_bins_cover_the_day_in_hourly_and_daily_files`.
