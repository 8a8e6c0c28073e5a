# Labels that mature over days count as a falling trend

**Found by:** a model that tried a fix for a related bug.

**Symptom:** With a mean delay of three days, and labels that were collected a day after the last training row, the
calibration is 0.24, and with a delay of one day 0.66 (measured on generated logits).
The holdout is as incomplete, so no metric shows it.

**Cause:** The last cell has more than 70% of the last quarter's level, so the labels count as complete.

**At a154f47:** open. A click rate that really falls along the same curve gives the same rows and needs the last level.
An attempt counted every significant shortfall of the last cell as late labels. It took both delays to between 0.96 and
1.00, but a real fall along the curve of three days from 1.1 to 3.4 in the four of six seeds that had followed it
(measured on generated logits). Train only on days whose labels are complete.

**Status:** fixed by [`data.label_delay_seconds`](../label-maturity.md).

**Test:** `tests/data/labels/test_maturity.py`.
