# `score` refused a kept column whose time zone differs between files

**Found by:** a model that tested serving

**Symptom:** `--keep-column` failed with "a kept column has different types", even for the zones `+00:00` and `Etc/UTC`.

**Cause:** Arrow unifies no timestamps with different zones, although both are instants.

**Fix:** Such a column is written in UTC, also inside a struct, list or map. Instants beside times without a zone are still refused, because
no type has both meanings.

**Test:** `test_kept_instants_may_have_another_time_zone_in_each_file` in `tests/service/serving/test_kept_columns.py`.
