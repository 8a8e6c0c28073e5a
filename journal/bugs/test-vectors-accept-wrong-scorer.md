# A wrong scorer passed the test vectors

**Found by:** a model that tested release 4f0fb5a4.

**Symptom:** A scorer without the null markers, `t`, `f` and UUIDs reproduced all vectors, and was 39% off on real rows.

**Cause:** The vectors had eight texts. The documented scorer also lacked the network of `deepfm` and the serving
values.

**Fix:** Each categorical column gets every null marker, an example of every other notation, and texts that only
resemble one. A list may repeat a value. The documented scorer has the network, further labels and serving values.

**Limit:** The numbers are constants, so that they reveal nothing of the logs. They may all lie in the outermost bins of
a narrow field.

**Test:** `tests/models/serving/test_scorer_vectors.py`, which fails for a notation without a vector.
