# A chain of single days serves the last day's level

**Found by:** a model that tested the nightly chain independently.

**Symptom:** Sunday's model has a calibration of 1.26 on Monday.

**Cause:** The fit sees only the rows of its own run.

**Status:** open. Five weekdays and a weekend that is 25% higher give the same seven nights as a lasting rise
on Saturday. The week's mean would give the second a calibration of 0.86. A chain of several weeks could tell
them apart if each run carried the levels of earlier nights. That was not built. Serving the mean level of the last seven
nights would narrow the weekly range of 0.80 to 1.25 only to 0.86 to 1.07, and would turn 1.03 into 1.13 under a
daily fall of 3% (computed from the levels). A date range of seven days
avoids it.

**Test:**
`tests/service/test_calibration.py::test_chain_of_single_days_does_not_serve_the_level_of_sunday_on_monday`.
It is expected to fail.
