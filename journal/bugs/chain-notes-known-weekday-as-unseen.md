# A chain's model noted a known weekday as unseen

**Found by:** a model that tested an earlier release.

**Symptom:** The model of Monday's rows reported 100% unseen values on Tuesday, although its chain had trained on Tuesdays.

**Cause:** A profile had only the values of its own night.

**Fix:** It also keeps up to 256 frequent values of the earlier nights, the newest first.

**Test:** `test_values_of_earlier_nights_are_not_unseen` in `tests/data/test_profiles.py`.
