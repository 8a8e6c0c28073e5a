# A Polars row with a missing value was refused alone

**Found by:** a model that tested the recent fixes independently.

**Symptom:** After training on CSV with both `NA` and empty values, a row with `None` was scored only in a batch.

**Cause:** A column of only nulls has no string type, so it counted as one whose reader had converted `NA`.

**Fix:** Polars reads no word as null by default, so its frames are not checked for that. An Arrow column of the
null type is still refused, because `pyarrow.csv` gives the same table for a file with only `NA`. Give it the
string type.

**Test:** `test_row_with_a_missing_value_is_scored_alone` in `tests/data/features/test_frame_spellings.py`.
