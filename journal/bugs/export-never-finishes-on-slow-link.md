# `export` cannot finish on a slow link

**Found by:** a model that checked recorded histories of clients independently.

**Symptom:** At a steady 1 MB/s, every range of a model timed out and started again.

**Cause:** The timeout of a request assumed a worker's bandwidth, and ignored the bytes that were
arriving.

**Fix:** The S3 client receives a body in up to 32 chunks, and each chunk restarts the timeout. This
costs one more copy of each body. Doubling the timeout with each retry was rejected, because it discards
received bytes and delays the detection of a request that hangs.

**Test:** `tests/storage/test_slow_link.py`
