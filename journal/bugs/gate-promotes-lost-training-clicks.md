# A night that lost 18% of its training clicks is promoted

**Found by:** a model that tested the nightly chain independently.

**Symptom:** The served model has a calibration of 0.837.

**Cause:** That is within `max_calibration_ratio = 1.25`, and the log loss ratio is waived if only the
intercepts differ.

**Status:** open. A holiday with 18% fewer clicks, followed by an ordinary day, gives the same training rows,
holdout and incumbent, and is a healthy night. Any lower default only moves that boundary. Logs without such
days can set `registry.max_calibration_ratio = 1.1`.

**Test:** `tests/nightly/test_gate.py::test_night_that_lost_a_sixth_of_its_training_clicks_is_refused`. It is
expected to fail.
