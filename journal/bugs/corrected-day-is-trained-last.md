# A corrected day of a table was trained last

**Found by:** a model that tested the fixes of file order independently.

**Symptom:** After the first of ten days was written again, the holdout's AUC fell from 0.80 to 0.20.

**Cause:** An appended file was never moved by its statistics, and PyIceberg overwrites by a delete and an append.

**Fix:** The statistics of a time column place every file.

**Status:** open if the correction also sets a column such as `updated_at`. Two columns then follow time and disagree,
as they do for new rows about old orders, and the one that agrees with the commits wins.

**Test:** `tests/service/preparation/test_corrected_days.py`, whose second case is expected to fail.
