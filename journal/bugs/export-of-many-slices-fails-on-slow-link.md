# An export of many slices failed on a slow link

**Found by:** a model that tested the core independently.

**Symptom:** At 1 Mbit/s, `export` of 44 slices failed with "the store did not respond", although bytes kept arriving.

**Cause:** A download reported progress only for each 64 KiB or more. With 32 concurrent ones, none received that much
within its timeout, and neither did its retry.

**Fix:** A retry reports each KiB. A first attempt keeps the large chunks, since each chunk is a call into Python. On such a
link it is therefore still abandoned once, and its bytes are downloaded again.

**Test:** `test_download_that_receives_less_than_a_chunk_per_timeout_completes` in `tests/storage/test_slow_link.py`
