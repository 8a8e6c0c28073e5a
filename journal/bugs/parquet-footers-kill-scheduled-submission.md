# Parquet footers exhausted the memory of a scheduled submission

**Found by:** a model that tested large inputs independently.

**Symptom:** On 24 files with footers of 6 MiB, the function of 3,008 MB ran out of memory, and the date stayed
`pending`.

**Cause:** The first guess was the 32 concurrent cursors, but with one at a time `plan` still reached 1.9 GB. pyarrow's
`FileMetaData.schema` caches an object that refers back to the metadata. Each decoded footer thus lived until a full
garbage collection, which its native memory does not trigger.

**Fix:** The schema is created without that cache, so a footer is freed with its cursor, also in workers. Inspection
opens cursors for at most 24 MiB of stored footers at a time, which makes it slower on such files.

**Test:** `tests/data/sampling/test_sample_coverage.py::test_footers_are_freed_without_the_garbage_collector`.
