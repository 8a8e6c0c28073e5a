# A file's write date overrode its partition

**Found by:** a model that tested tables independently.

**Symptom:** Rewritten old days were trained last: an AUC of 0.20 instead of 0.80 under strong drift
(measured).

**Cause:** `YYYYMMDD` anywhere in the path came before `year=/month=/day=`.

**Fix:** Partitions for the year, month and day come first, in any order, then other dates of directories, and
then those of names. Athena's query id is no date if a directory has a day.

**Test:** `tests/data/order/test_paths.py` and `tests/service/submission/test_random_layouts.py`.
