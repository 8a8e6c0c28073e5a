# Some names of Iceberg's Java library were not recognized

**Found by:** a model that compared the reader with the source of that library, which Spark uses.

**Symptom:** If the newest metadata file had the older suffix `.metadata.json.gz`, an earlier snapshot was read. A data
file whose task index has six digits, or whose operation id is no UUID, did not count as Iceberg's
[if `metadata/` may not be listed](unlistable-iceberg-metadata-reads-replaced-files.md).

**Cause:** The patterns were narrower than `TableMetadataParser` and `OutputFileFactory`.

**Fix:** They have those forms.

The 28 tables in the test data of duckdb-iceberg whose snapshots name Spark were also listed, without the check of
file sizes, because their data files have other sizes than recorded. 10 have the files of PyIceberg's scan. 15 are refused,
for delete files, relative or missing paths, or unreadable or ambiguous metadata. PyIceberg fails on the partition spec
id of the other three: two are listed, and one raised a `KeyError`, which is now a refusal.
No Spark process was run.

**Test:** `test_newest_iceberg_metadata_may_be_compressed` and
`test_iceberg_file_is_refused_if_the_metadata_cannot_be_listed` in `tests/service/submission/test_table_selection.py`.
