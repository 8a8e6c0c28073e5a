# An empty object hid the directory of its name

**Found by:** a model that tested tables independently.

**Symptom:** A day with both files and the empty key `dt=DAY` contributed no rows.

**Cause:** A successful HEAD request ended the search.

**Fix:** After an empty object, the prefix is listed too, which costs one request. The object is a file only
if nothing lies below it and it is not named like a partition.

**Test:** `tests/service/submission/test_random_layouts.py`.
