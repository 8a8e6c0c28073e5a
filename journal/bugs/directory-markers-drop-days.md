# A date range omitted days with a directory marker

**Found by:** a model that tested tables independently.

**Symptom:** From 8 days on, a range trained on 5,000 of 7,000 rows with exit status 0.

**Cause:** obstore strips the slash of the key `dt=DAY/`, and the shared listing of sibling URLs took that
empty object for the file that the URL names.

**Fix:** `S3Store` omits an empty object that has keys below it, and the shared listing never answers with an
empty object.

**Test:** `tests/service/submission/test_random_layouts.py` and `tests/storage/test_directory_markers.py`.
