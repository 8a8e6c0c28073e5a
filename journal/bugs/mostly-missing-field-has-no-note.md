# A field that went from 0% to 90% missing got no note

**Found by:** a model that tested release 4f0fb5a4.

**Symptom:** The guide promises a note for a field that is mostly missing in the holdout or in `predict`.

**Cause:** The note needed over 95% missing values, and under 50% in training.

**Fix:** One condition replaces both: the missing share has risen by over 45 points. That includes every case that was
noted before.

**Test:** `test_field_that_is_mostly_missing_gets_a_note` in `tests/data/test_profiles.py`.
