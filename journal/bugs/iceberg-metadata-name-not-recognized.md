# An Iceberg table with other metadata names was read as plain files

**Found by:** a model that tested tables independently.

**Symptom:** Replaced files were trained on if metadata files were named `UUID.metadata.json` or
`vN-UUID.metadata.json`.

**Cause:** Three copies of the pattern for such names knew only `vN` and `N-UUID`.

**Fix:** One pattern has all four forms. Without numbers, the directory cannot tell the current file, so the
error asks for the catalog or the metadata file.

**Test:** `test_iceberg_table_is_recognized_by_other_metadata_names` in
`tests/service/submission/test_table_selection.py`.
