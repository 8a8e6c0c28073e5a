# The join underestimated a stream with compacted days

**Found by:** a model that read the join's sample.

**Symptom:** With half of the rows in Parquet and half in wide CSV, the join estimated 16,353 of 32,000 rows. Its shards and memory follow from
that estimate, and one source held the records of all Parquet files. No worker was run out of memory to show it.

**Cause:** The 8 sampled files were drawn by stored bytes, and the sources had equal stored bytes. The Parquet files had 2% of those.

**Fix:** Both follow `KeyInput.file_scales`, which the function for training's shards estimates. A stored join has none, and keeps its division.

**Cost:** A stream with several suffixes opens up to four more files of each. Files of one format whose
[bytes per row differ](uncompacted-day-worsens-model.md) still count by their bytes.

**Test:** `tests/preparation/join/test_creation.py`.
