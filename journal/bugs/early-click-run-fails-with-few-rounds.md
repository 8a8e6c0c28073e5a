# An early run of clicks failed a job with one round

**Found by:** a model that tested the fixes for late clicks independently.

**Symptom:** 3.5% of the clicks of 1.2 GB were consecutive at position 0.14. The job failed only with `round_count = 1`.

**Cause:** The workers' check for late runs of clicks counted every round that ends in the last tenth of training.

**Fix:** That check was [removed](../late-clicks.md#a-check-that-was-removed).

**Test:** none of its own, since the code is gone. A [related bug](label-partition-with-late-date-fails.md) has one.
