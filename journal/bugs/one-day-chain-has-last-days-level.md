# A chain of single days serves the last day's level

**Found by:** a model that tested the nightly chain independently.

**Symptom:** Sunday's model has a calibration of 1.26 on Monday.

**Cause:** The fit sees only the rows of its own run.

**At a154f47:** open. Five weekdays and a weekend that is 25% higher give the same seven nights as a lasting rise
on Saturday. The week's mean would give the second a calibration of 0.86. A date range of seven days avoids it.

**Attempts:** A prototype shifted the logits of each night's export by the click rates of earlier nights. The table has the
range of the next day's calibration over nights 7 to 14, with 20,000 rows a night, one seed and no warm start. Each rule
harms logs that are calibrated today. The second needs eight nights, and so leaves the first Monday as it is.

| Click rate | Today | Mean of seven nights | Repeat the change of a week earlier |
| --- | --- | --- | --- |
| Weekends are 25% higher | 0.79 to 1.25 | 0.85 to 1.08 | 0.97 to 1.23 |
| A lasting rise of 25% | 0.98 to 1.03 | 0.87 to 1.01 | 0.97 to 1.28 |
| A daily fall of 3% | 1.01 to 1.05 | 1.12 to 1.15 | 0.96 to 1.05 |
| A sale on one day | 0.98 to 1.02 | 0.99 to 1.04 | 0.81 to 1.20 |

**Status:** fixed by a [forecast](../chain-level.md), from the third week on.

**Test:** `tests/nightly/test_level_forecast.py`.
Its `test_chain_serves_the_level_of_the_next_day_in_its_first_week` is an expected failure.
