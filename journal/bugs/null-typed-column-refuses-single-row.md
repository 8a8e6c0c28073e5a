# A Polars row with a missing value was refused alone

**Found by:** a model that tested the recent fixes independently.

**Symptom:** After training on CSV with both `NA` and empty values, a row with `None` was scored only in a batch.

**Cause:** A column of only nulls has no string type, so it counted as one whose reader had converted `NA`.

**Fix:** Polars reads no word as null by default, so its frames are not checked for that.

**Status:** open for an Arrow column of the null type. `pyarrow.table({"value": [None]})` equals the table that
`pyarrow.csv` reads from the row `NA`, including its metadata, and the two rows need different predictions. Accepting it
would score `NA` as missing without an error, so the refusal stays. It now names the remedy for Arrow, which is the
string type, instead of an option of pandas.

**Test:** `test_row_with_a_missing_value_is_scored_alone` and `test_arrow_column_of_the_null_type_has_two_meanings` in
`tests/data/features/test_frame_spellings.py`.
One case of the first is expected to fail.
