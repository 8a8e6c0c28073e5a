# A range across a month boundary trained its oldest days last

**Found by:** a model that tested tables independently.

**Symptom:** With `month=MM/day=DD` and strong drift, the holdout AUC was 0.20 instead of 0.80 (measured).

**Cause:** Without a year, the day of the month was the whole date.

**Fix:** The month counts too. Dates without a year keep the job's order if it passes over them once, which
also covers a new year and `day=DD` alone. Always ranking by first appearance would be wrong if the first of
several countries lacks the oldest day.

**Test:** `tests/data/order/test_paths.py` and `tests/service/submission/test_random_layouts.py`.
