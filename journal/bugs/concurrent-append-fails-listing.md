# A concurrent append failed the listing of a table

**Found by:** a model that tested tables independently.

**Symptom:** `plan` failed at random with the name of a writer's staging file.

**Cause:** Every name of the directory walk was passed to `stat` before the snapshot was read.

**Fix:** The walk returns names, and only selected files are described. The same holds for the table's log.

**Test:** `test_temporary_file_of_a_writer_may_vanish_during_the_listing` in
`tests/service/submission/test_table_selection.py`.
