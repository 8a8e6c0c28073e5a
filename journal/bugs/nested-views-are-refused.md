# String views inside a struct made intact input an error

**Found by:** a model that tested commit 785eb06d.

**Symptom:** After an update by deltalake, a filtered job called the files corrupt. An Arrow table from Polars was refused
above 1,024 rows.

**Cause:** Views were replaced only at the top level, and Arrow can neither filter nor write them.

**Fix:** `replace_view_types` works at every depth, for filters, map lookups and training frames.

**Test:** `test_views_are_read_at_every_depth` in `tests/data/expressions/test_format_independence.py`.
