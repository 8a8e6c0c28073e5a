# The version decreased after a manifest was deleted

**Found by:** a model that checked recorded client histories independently.

**Symptom:** Without both copies of the newest manifest, `status` reported the version before it.

**Cause:** Nothing else showed that the version had been committed. Its slices precede the commit.

**Fix:** A client that reads a new version creates the empty marker `read/VERSION`. A marker without a
manifest is damage, which `resume` repairs. This costs a client one HEAD and one PUT per version, and one
listing when it opens an unfinished run. Workers pay nothing. A client without write access leaves no marker.

**Test:** `tests/simulation/test_lost_records.py::test_deleted_newest_manifest_is_reported_and_computed_again`

**Later:** A version that no client had read had no marker. The committing worker now creates it, concurrently with the backup, which
costs one PUT per version and no further wait. The test is
`test_deleted_newest_manifest_that_no_client_has_read_does_not_lower_the_version`.

**Still open:** A run whose spec has lost both copies cannot be opened, which is an error and no wrong answer. No fix is possible:
manifests have only the spec's digest, and its features, bins and file list follow from nothing else. A further copy only raises
the number of deletions that it takes. `test_committed_version_is_readable_without_an_intact_spec` is expected to fail.

`test_503_read_as_absent` plants a bug that hides manifests, and now throttles the listing of the markers too. Without that, its
seed missed the planted bug after a change of timing. In both forms, 9 of 10 seeds detect it (simulated).
