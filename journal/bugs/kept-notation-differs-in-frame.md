# A frame lost spellings that the model tells apart

**Found by:** a model that tested serving independently.

**Symptom:** With `007` beside `7`, or `NA` beside an empty value, a third of the predictions differed between a file
and `pandas.read_csv` of it.

**Cause:** Typed values were refused only for kept fractions and times.

**Fix:** A column of CSV or TSV text records which inferred types would lose a spelling, and `predict` refuses a frame
with such a type. A dict keeps the caller's types. A model of Parquet, JSON or frames refuses nothing, since its own
training rows have nulls. The cost is that one `07` among sampled integers makes frames need strings for that column.

An Arrow table whose column has only nulls and no type is refused too. `pyarrow.table({"value": [None]})` equals the
table that `pyarrow.csv` reads from the word `NA`, so no prediction is right for both. Give the column the type string.

**Test:** `tests/data/features/test_frame_spellings.py::test_frame_that_has_lost_a_spelling_is_refused`.
