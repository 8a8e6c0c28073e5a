# A derived column of the base hid late rows

**Found by:** a model that read the code, and then reproduced it.

**Symptom:** The base had a derived column with the name of a stored one, and the next job's filter read the stored one. A late
file beside a compaction was never trained.

**Cause:** The recount evaluated the job's filter on the base's derived column, and so selected no row.

**Fix:** Such a job is counted with its own columns, and only its row counts and times are compared.

**Test:** `test_compaction_after_a_derived_column_of_the_filter_has_changed` in `tests/nightly/test_late_rows.py`.
