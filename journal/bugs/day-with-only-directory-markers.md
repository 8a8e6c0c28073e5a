# A day with only directory markers was accepted

**Found by:** a model that tested tables independently.

**Symptom:** A range trained on two of three days instead of naming the day without files.

**Cause:** obstore lists the marker `hour=00/` of an empty directory as the empty object `hour=00`.

**Fix:** Each selected empty object is confirmed by a HEAD request, which finds no marker. Dropping all empty
objects would refuse a day whose only file is empty, and confirming them in `S3Store` would add a request for
each of the protocol's empty objects.

**Test:** `tests/service/submission/test_random_layouts.py`.
