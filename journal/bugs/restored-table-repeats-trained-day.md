# A restored table repeats a trained day

**Found by:** a model that tested release 785eb06d

**Symptom:** After `RESTORE` of a Delta table, a night trained on 19,980 rows instead of 10,000.

**Cause:** A file with known bytes had only the times that were trained from those bytes, and not those of the file that
had replaced it meanwhile.

**Fix:** A known file that the last submission has not listed is also compared with the removed files. Applying that to
every known file was rejected: a late file would inherit the filters of a compacted neighbor.

**Test:** `test_restored_file_has_the_rows_that_its_replacement_was_trained_on` in `tests/nightly/test_late_rows.py`.
