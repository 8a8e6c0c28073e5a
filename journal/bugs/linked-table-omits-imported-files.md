# A link to a table omitted its imported files

**Found by:** a model that tested tables independently.

**Symptom:** A parent directory with a link to an Iceberg table gave 500 of 1,000 rows.

**Cause:** Behind a link, a second code path filtered the directory walk by the snapshot.

**Fix:** That path is deleted. The link is translated to a pattern below the table's root.

**Test:** `test_link_to_a_table_selects_its_files_outside_the_root` in
`tests/service/submission/test_table_selection.py`.
