# A wide row group was read by one request at a time

**Found by:** a model that tested release 785eb06d.

**Symptom:** A row group of 370 MB with 300 id columns was read at about 5 MB/s, so its task outlasted the lifetime and
the run stalled.

**Cause:** Each column of a streamed row group has a buffer of 64 MiB divided by the column count, and the decoding
thread refilled one buffer after the other with a blocking request.

**Fix:** Before each batch, the columns that lack pages download them concurrently, which takes no further memory.
pyarrow decodes nested and delta-encoded columns through blocking reads, so `ChunkStreams` downloads one block ahead in
each of those. Reading ahead for all columns was rejected, because a page for each of 1,000 columns is another gigabyte.

**Test:** `tests/data/formats/parquet/test_parquet_wide_groups.py`.
