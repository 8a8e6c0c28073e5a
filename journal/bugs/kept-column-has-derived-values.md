# `score --keep-column` wrote a derived column of the same name

**Found by:** a model that tested release 785eb06d.

**Symptom:** With `user_id = "user_id % 100"`, the output had the remainders, and could not be joined to the input.

**Cause:** The kept columns were taken after the expressions had replaced the stored ones.

**Fix:** A kept name selects the input's column if there is one. JSON lines have no header, so there that holds for the
keys that the model reads.

**Test:** `tests/service/serving/test_kept_columns.py`.
