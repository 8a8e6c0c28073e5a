# The gate decoded a gzip holdout twelve times

**Found by:** a model that tested large inputs independently.

**Symptom:** With one gzip file of 7 GB, every attempt of the gate timed out.

**Cause:** Each of 24 parts opened a cursor of its own, which decompressed the file from its start.

**Fix:** One cursor reads all parts of such a file, and all files together skip at most 4 GiB. The price is
that the sample of a larger compressed holdout comes from the first part of each file.

**Test:** `tests/nightly/test_comparison_rows.py::test_gzip_file_is_decoded_at_most_once`.
