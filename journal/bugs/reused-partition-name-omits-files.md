# A reused partition name omitted older files

**Found by:** a model that tested tables independently.

**Symptom:** After `dt` changed from the month to the day, `dt=DAY` gave 500 of 1,000 rows.

**Cause:** Iceberg partition fields were identified by name, so the older file had `2026-03` for `dt`.

**Fix:** A name means its newest field. A file with another source or transform under that name is judged by
its column bounds, or refused.

**Test:** `test_reused_partition_name_means_the_newest_field` in
`tests/service/submission/test_table_selection.py`.
