# Single campaigns and weekdays are not calibrated

**Found by:** the quality benchmarks.

**Symptom:** With one file for each campaign, the five largest had a calibration of 0.90 to 1.11. Retail logs in
time order had 1.02 to 1.08.

**Cause:** The fitted intercept corrects only the mean of all rows.

**At a154f47:** open. No fix was tried, and those benchmarks were not repeated. Eight generated campaigns of 20,000
rows had only 0.97 to 1.05 (measured). Check the calibration of each segment.

**Status:** fixed by [averaging](../segment-calibration.md) for shuffled runs, which includes such files. In time order, the remaining
error is a [limit](../segment-calibration.md#time-order).

**Test:** `tests/models/evaluation/test_segment_calibration.py`.
