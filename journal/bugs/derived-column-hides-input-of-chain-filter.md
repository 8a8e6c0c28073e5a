# A derived column hides the stored column of a chain's filter

**Found by:** a model that tested the chain fixes after release 785eb06d. That release did not have the bug.

**Symptom:** After `country = 'US'` became `country = 'us'` with `country = "lower(country)"`, a night trained its whole range again.

**Cause:** `mark_rows` evaluated the earlier filter on the job's derived column, so it seemed to have kept no row.

**Fix:** For that comparison, the job's derived columns that have the name of an input of the chain's filters are renamed.

**Test:** `test_derived_column_does_not_hide_the_stored_one_from_an_earlier_filter` in `tests/nightly/test_late_rows.py`.
