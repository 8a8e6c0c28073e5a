# `init` listed a date partition as a feature

**Found by:** a model that tested plain use after release 785eb06d.

**Symptom:** `ingestion_date=2026-03-01` became a category, whose value is unseen on every later day.

**Cause:** Every partition was a string, so only its name could mark it as a time.

**Fix:** A partition is a time if its value is a date, and either its key names a unit of time or the value is written
as `2026-03-01`. Digits under another key may be an identifier.

**Test:** `test_date_partition_is_left_out` in `tests/service/test_init.py`.

**Cost:** None.
