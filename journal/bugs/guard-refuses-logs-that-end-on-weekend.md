# The divergence guard refused logs that end on a weekend

**Found by:** a model that checked the guard's limit.

**Symptom:** A default job on 20,000 rows and 4 shards, with a weak signal and 70% more clicks on weekends, failed
with "training diverged". Its model has a normalized entropy below 0.99.

**Cause:** The guard scored the last version, which has the level of the last hours, without the fitted intercept.

**Fix:** A model passes if it predicts the sample better than the sample's own click rate with that intercept.

The limit of 1.05 stays. Release 64e03f7 had it in its code and its guide, and only its reference said "at least as
well as a constant". Before this fix, a limit of 1 refused 8 more of 18 jobs with a cycle or late labels, whose
normalized entropies on the holdout were 0.985 to 1.000 (measured). Afterwards it still refuses a default job on a
rising trend, whose model has 0.983 on later rows.

**Status:** fixed. With `divergence_check_fraction = 0.5` and labels that are two days late, 2 of those 18 jobs are refused
until they set `data.label_delay_seconds`, which the error names.

**Test:** `tests/service/test_calibration.py::test_small_logs_that_end_on_a_busy_weekend_have_not_diverged`.

`tests/models/evaluation/test_guard_refusals.py::test_large_guard_sample_accepts_declared_late_labels` has the late labels.
