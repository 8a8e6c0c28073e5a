# A catch-up applies its forecast to the wrong level

**Status:** open. The next night is right again.

**Found by:** a model that ran the nightly guide's job unattended. Release 785eb06d has the bug too.

**Symptom:** With weekends at 0.7 times the click rate, the run after a missed night is promoted with a calibration of 0.85 on its date.

**Cause:** The forecast is the change from the last trained day, but it multiplies the level of all trained days.

**Tried and undone:** Both attempts fixed that case, and a model that tested each found a larger error, which the gate did not see since it removes the forecast (measured once each):

| The level from which the forecast starts | Input | Calibration before | After |
| --- | --- | --- | --- |
| That of the last day's rows | A sale on that day | 1.20 | 1.69 |
| The mean that earlier weeks give the trained dates | The same | 1.20 | 1.43 |
| | A weekend without logs | 1.02 | 1.26 |

The next design to try weights those dates by their selected rows, which the submission knows only after its inspection.

**Test:** `test_forecast_of_a_catch_up_starts_from_its_last_day` in `tests/models/evaluation/test_plateau.py` is expected to fail.
