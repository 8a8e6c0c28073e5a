# A night that lost 18% of its training clicks is promoted

**Found by:** a model that tested the nightly chain independently.

**Symptom:** The served model has a calibration of 0.837.

**Cause:** That is within `max_calibration_ratio = 1.25`, and the log loss ratio is waived if only the
intercepts differ.

**Status:** a documented limit. Dropping each click with probability 0.18 is exactly how a day with an 18% lower click rate is
generated, so a healthy holiday before an ordinary day has the same files and the same incumbent.

A lower default was tried on 30 healthy nights of 40,000 rows, whose click rates vary with a standard deviation of 8%,
with the next day as the holdout (measured, one seed):

| `max_calibration_ratio` | Healthy nights refused | Lost clicks that still pass |
| --- | --- | --- |
| 1.25 | 0 | 20% |
| 1.1 | 2, at factors of 1.121 and 1.123 | 9% |

The healthy nights had calibrations from 0.848 to 1.404, so 0.837 is hardly outside them. A bound between 1.13 and 1.19
would separate these two samples and nothing else. Logs with a steady rate can set 1.1.

**Test:** `tests/nightly/test_gate.py::test_night_that_lost_a_sixth_of_its_training_clicks_is_refused`. It is
expected to fail.
