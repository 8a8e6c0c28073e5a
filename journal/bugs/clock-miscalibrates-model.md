# The fit for a time feature's last bin miscalibrated models

**Found by:** a model that tested the fixes of calibration independently.

**Symptom:** A numeric hour with the last hour as the holdout, and a timestamp in shuffled logs with a lasting
change, were miscalibrated by over 15%. Rows that were sorted by a sign-up time got a fifth of their click rate.
Under `holdout_fraction`, a run reported a log loss of 0.63 where its export had 0.96.

**Cause:** The [fix for timestamps](timestamp-feature-defeats-intercept.md) cancelled the effect of the last bin
also where it was real, and scored held-out rows with other values than they had.

**Fix:** Held-out rows keep their values, in the metrics and in the gate. The guess from the row order is removed:
logs in time order with an event time and logs in user order with a sign-up time can be the same file, and need
different offsets. So only a timestamp with a later holdout counts. Both offsets are then fitted, and that for
the last bin is used if it lowers the Poisson deviance of the holdout's positives by 9, or three standard errors.
Such a job scores and transfers its sample twice (up to 6.8 MB more without weights, computed).

**Status:** fixed by [new bins](../timestamp-bins.md), which replace the fit for the last bin.

**Test:** `tests/service/test_calibration.py`.
